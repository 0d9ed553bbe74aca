# A disk that failed intermittently kept a lost epoch from being reported

A lead from a model-run reading of [the fix that resumes repair](bug-repair-waits-after-disk-recovers.md), of which it is a regression. With one disk full for 7 s
of every 10, a lost epoch stayed an epoch to repair.

**Cause.** An epoch counts as lost after four retries, which take 15 s, and each recovery of a holder's disk reset the count. A job that failed on the store's own disk also cleared the state.

**Fix.** It also counts as lost after 45 s of merges without progress and with every custodian reachable. A failed job leaves the state as it is.

**Cost.** It caused [a false report after a pause](bug-pause-counts-as-silence.md).

**Test.** `lost_epoch_is_reported_while_the_disk_of_a_store_fails_intermittently` failed without the fix, on all seven stores. A store that has no index of the epoch
yet still needs one retry at a time when its disk works.
That stays open: `known_issue_lost_epoch_is_reported_while_the_disk_of_a_successor_fails_intermittently`. The other six successors report the loss.
