# A late answer marked the new identity as refunded

**Found by** a model-run test of the stake's life cycle, with one paused relay. `withdraw` was answered after a concurrent
`refund`. The active successor was then `refunded` for good, and the advised `refund` withdrew it.

**Cause.** Each call stored its answer on whatever the home held by then, and the refund fetched its certificate with a real
`Withdraw`.

**Fix.** `Store::apply_transition` is the one way in which an answer changes the member. It takes the identity and revision
that the request was made for, and applies nothing if either has changed. The certificate comes from `Locate`, and `withdraw
--wait` polls without `Withdraw`. A home that 0.2.0 left in the false state recovers with `refund`, which now stores the
registry's answer.

**Cost.** An overtaken call repeats its request.

**Test:** `late_answer_to_a_withdrawal_leaves_the_successor_active`, and the seeded sequences.

Each fails on the earlier code. The script that showed the bug passes on real processes.
