# SIGTERM waited for another process's write, and SIGCONT could be lost

**Found by** a reading of the code. Both repeated on real processes, and no longer do.

**Cause.** The CLI takes a signal once it has the client's mutex, which a thread keeps for up to 30 s while it waits for the write lock.
It had dequeued SIGTSTP by then, and raised it even if SIGCONT had come since.

**Fix.** Signals stay pending until they are unblocked, so the kernel discards SIGTSTP at SIGCONT. A thread that waits for the write lock
has no transaction, and unblocks them every 50 ms.

**Cost.** A process that is stopped in that wait keeps `owner.lock` for the 5 s until another displaces it.

**Open.** SIGSTOP inside a commit still blocks the other writers. No fix is possible on shared files: the stopped process continues with
its remaining page writes, so taking its lock away would corrupt the database. Only ending or continuing that process helps.

**Test:** `process_that_waits_for_the_write_lock_takes_its_signals`.
