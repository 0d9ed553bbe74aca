# A failed withdrawal took effect after `status` had denied it

**Found by** a model-run test of the stake's life cycle, with three crashed followers.

**Cause.** The request stayed in the leader's log until a majority returned, and the home kept no record of it.

**Fix.** A withdrawal has a signed expiry, 15 s ahead, after which no leader appends it. The home stores that before sending.
Until a checkpoint from 10 s after the expiry holds the member, a refresh fails. That checkpoint follows any such entry in
the log. A linearizable query alone would miss a request that waits in a paused relay.

**Cost.** After a failed withdrawal, `status` is not current for up to 85 s longer than the outage. Relays of 0.2.0 refuse
the new signature; phones of 0.2.0 keep working without an expiry.

**Test:** `state_is_unknown_while_a_failed_withdrawal_can_take_effect`,
`withdrawal_that_arrives_after_its_expiry_has_no_effect`.

Each fails on the earlier code. The script that showed the bug passes on real processes.
