# A restore test could take the backup of a replica without state

**Found by** repeated runs of the program's tests on a busy machine. `stale_chain_is_refused_although_no_relay_answers` got "the backup has neither a registry snapshot nor a whole registry log".

**Cause.** It stopped a replica as soon as all five relays were ready. A relay is ready with a checkpoint that three others have signed, so its own replica can still lack the log.
The tests' shared setup waited for the snapshots too, but six tests with a setup of their own did not.

**Fix.** All seven wait through `wait_until_initialized`. No assertion or timeout has changed.
