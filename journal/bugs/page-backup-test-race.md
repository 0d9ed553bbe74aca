# The test of a gateway's page backup failed once

**Found by** a run of the whole suite. After the restore, the gateway never reported the backup's one device.

**Cause, inferred.** The test copied `devices.sqlite` alone as its backup. Unless the stopped gateway's last connection had closed by then, the registration was still only in the log.

**Fix.** The test checkpoints the log before it copies the file. Its assertions and timeouts are unchanged.

**Test.** `page_backup_is_restored_after_a_crash`.
