# A refund in two homes got the member slashed

**Found by** a model-run test of the stake's life cycle. After `refund` in a new home and then in the old one, both were
active on one leaf, `take-over` did nothing, and the 11th message was a second share.

**Cause.** Every home derives the same successor, and a repeated `Register` returns the member's current leaf. The old home
stored that leaf and kept its right to bind ids. A registration that a copy had completed did the same.

**Fix.** A home keeps that right only if no other can have been given the leaf: it has just drawn the keys, or the registry
did not know them when it asked. A refund always takes over. Having the registry say which request created the member was
rejected, because a hedged request would then cost a new member a takeover after each leader crash.

**Cost.** After a refund, or a repeated `register` whose first request had been committed, the first message waits 20 to 80 s
and the quota is 10 for one lease. One case was left: a copy of an unfinished registration that registers and takes over while the
original's own `register` is in flight (`copy_that_takes_over_during_the_registration_of_its_original_is_the_only_sender`).
It was [fixed later](third-import-same-leaf.md).

**Test:** `refund_in_two_homes_leaves_one_sender`, `registration_that_a_copy_has_completed_leaves_one_sender`, and the seeded
sequences in `selkie-client/tests/membership`.

Each fails on the earlier code. The script that showed the bug passes on real processes.
