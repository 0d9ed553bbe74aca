# The test of a gateway's page backup failed once

**Found by** a run of the whole suite. After the restore, the gateway never reported the backup's one device.

**Cause.** The test copied `devices.sqlite` alone as its backup, while the registration can be only in the log. SQLite checkpoints at a close only if no other connection is open, and
the gateway's threads close theirs at the same time: 354 of 1,500 clean stops left the log. The documented backup reads the log too, so it loses nothing.

**Fix.** The test checkpoints the log before it copies the file. Its assertions and timeouts are unchanged.

**Test.** `page_backup_is_restored_after_a_crash`.
