# A disk that failed intermittently kept a lost epoch from being reported

A lead from a model-run reading of [the fix that resumes repair](bug-repair-waits-after-disk-recovers.md), of which it is a regression. With one disk full for 7 s
of every 10, a lost epoch stayed an epoch to repair.

**Cause.** An epoch counts as lost after four retries, which take 15 s, and each recovery of a holder's disk reset the count. A job that failed on the store's own disk also cleared the state.

**Fix.** It also counts as lost after 45 s of merges without progress and with every custodian reachable. A failed job leaves the state as it is.

**Cost.** The regression below.

**Test.** `lost_epoch_is_reported_while_the_disk_of_a_store_fails_intermittently` failed without the fix, on all seven stores. A store that has no index of the epoch
yet still needs one retry at a time when its disk works.
That stays open: `known_issue_lost_epoch_is_reported_while_the_disk_of_a_successor_fails_intermittently`. The other six successors report the loss.

**Open regression.** A model-run test of this change found that a pause counts toward the 45 s. Four of nine relays left and were down for 8 s at the freeze of their
last epoch, and the other five were then stopped for 48 s. Their first merge after the pause ran before the leavers could link, so for 7 to 12 s they reported an intact
epoch as lost, and a phone's `wait_until_caught_up` returned early. No message was lost. An untried fix is to clear `stall_times` after a gap in the event loop, or to replace
uptime with a count of merges that a disk's recovery does not reset. The test is `known_issue_stores_that_resume_from_a_pause_wait_for_leavers_to_link`.
