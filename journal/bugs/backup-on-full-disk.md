# `write_backup` failed if the home's disk was full and a message was queued

**Found by** a model-run test of the Python bindings.

**Cause.** It marks the pending messages as attempted, and deleted the finished copy if that write failed.

**Fix.** The backup is kept, and the core repeats the write before its next step. Other processes write the mark when they open the home.

**Cost.** A running client pauses until that write succeeds. That missed running processes, so [a sparse file](backup-resends-rejected.md) has replaced it.

**Test:** `backup_succeeds_while_writes_to_the_home_fail`.
