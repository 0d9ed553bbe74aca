# A restart with slow clocks granted an id twice, and an honest member was slashed

**Found by** a model-run test of the core. All relays stopped 25 s after an epoch's end and restarted with clocks 30 s slow. The member's second device then got the first one's ids.

**Cause.** A validator deleted an epoch's reservations 20 s after its end, and remembered only in memory that it was closed. The restarted network
resumes after its last *frozen* epoch, which is 10 s later, so it could reopen that one. The mark of an upgrade from 0.3.0 was deleted at the same time, with the same effect.

**Fix.** Before either deletion, the validator writes `validator-floor-v1-EPOCH`. After a start it neither votes, grants nor answers a merge in an earlier epoch.
The floor follows the deleted epoch and not the clock, so a clock that was days ahead blocks nothing.

Keeping the reservations until the clock cannot go back would also work, but that time depends on other relays' disks.

**Cost.** One small write for each epoch with reservations. After such a restart, phones wait up to 5 s for the next epoch.

**Test.** `epoch_that_slow_clocks_reopen_gets_no_second_grant`.
