# The gateway's backup did not end, and its restore damaged the database

**Found by** model-run tests of push and of dependencies' known faults. With a million devices and ten app starts a second, `.backup` had not
ended after 90 s. A backup that was copied back after SIGKILL gave "database disk image is malformed".

**Cause.** `.backup` starts again after each commit, and each app start rewrote its unchanged handles. A crash leaves the write-ahead log, which
SQLite applies to whichever file has the database's name.

**Fix.** The documented backup is `VACUUM INTO`, which reads one snapshot, and unchanged handles are not written. At its start the gateway
recognizes a backup, by its journal mode or by a generation below that of `devices.generation`, and deletes the log and the wake-ups. So
backups by the former command restore too. The writer now takes its lock at the start of a transaction, where SQLite waits for it.

**Rejected.** A restore command would not protect an operator who copies the file.

**Cost.** One more small file, and one fsync for each checkpoint. A `.backup` from after the last checkpoint, or one that replaces the
database of a crashed 0.4.0, is not recognized.

**Tests:** `compacted_backup_is_restored_after_a_crash`, `page_backup_is_restored_after_a_crash`,
`log_of_a_crash_is_applied_to_its_own_database`, `unchanged_handles_cause_no_commit`.
