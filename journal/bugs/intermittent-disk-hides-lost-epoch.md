# A disk that failed intermittently kept a lost epoch from being reported

A lead from a model-run reading of [the fix that resumes repair](repair-waits-after-disk-recovers.md), of which it is a regression. With one disk full for 7 s
of every 10, a lost epoch stayed an epoch to repair.

**Cause.** An epoch counts as lost after four retries, which take 15 s, and each recovery of a holder's disk reset the count. A job that failed on the store's own disk also cleared the state.

**Fix.** It also counts as lost after 45 s of merges without progress and with every custodian reachable. A failed job leaves the state as it is.

**Cost.** It caused [a false report after a pause](pause-counts-as-silence.md).

**Test.** `lost_epoch_is_reported_while_the_disk_of_a_store_fails_intermittently` failed without the fix, on all seven stores.

## A successor still missed the loss

**Cause.** Each of its merges ended with a write to the index, which failed while the disk was full. Its retries had backed off to minutes, and kept missing the 2 s in which
the disk worked. Only a failed write of a message or of the chain made a store watch for its disk's recovery.

**Fix.** A repair that fails on the disk makes the writer probe it. If the probe fails too, the store refuses writes until one succeeds, and then retries at once.

**Rejected.** A shorter backoff after such a failure would have a store with a full disk fetch the same messages without end.

**Cost.** One probe after each failed repair.

**Test.** `lost_epoch_is_reported_while_the_disk_of_a_successor_fails_intermittently` fails without the fix.
