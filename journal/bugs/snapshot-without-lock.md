# `identity export` could read half of a transaction

**Found by** a model's reading of the code, and reproduced in a test.

**Cause.** The export of a read-only or full home copies the database without a lock if its log is empty or lacks an index. A process with write
access can commit meanwhile.

**Fix.** Such a copy is repeated until the sizes and modification times of the file and its log are the same before and after it.

**Cost.** 10 ms per attempt, because file times advance in ticks. After 30 s of changes the export fails.

**Test:** `snapshot_is_consistent_while_a_suspended_client_writes`.
