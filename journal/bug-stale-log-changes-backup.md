# A former database's log changed the backup that replaced it

**Found by** a model-run test of [the fix for replaced homes](bug-replaced-home-stale-owner.md). A backup was moved over
`client.sqlite` under a running `listen`. The next `listen` exited with 0 after one of four accepted messages.

**Cause.** A checkpoint left the last transaction in `client.sqlite-wal`. SQLite empties that file at the last close, but not after
a kill or once the database has moved. The next open applied its pages, here a newer cursor, to the backup.

**Fix.** After each checkpoint, a write that is rolled back gives the log a new salt, which invalidates its frames. Comparing inodes
was rejected, because `cp` keeps the inode.

**Failed attempt.** The first fix truncated the log, so every commit needed new blocks. A model-run test of it filled the disk for 3 s. A
binding then failed after its stamp was renewed, and the home took itself for a copy.

**Cost.** One more sync and a reload of the schema per commit. It was not timed.

**Open.** A kill between the commit and that write, or another process's read just then, still leaves frames. After kills of a busy `listen`, six
of eight restores in place were corrupt. The documented restore into an empty directory has no log. Left to try is a commit counter in the
database, by which an open could refuse a log that does not continue its file:
`known_issue_log_of_a_process_killed_before_its_checkpoint_changes_a_backup`.

Any other failed commit of a binding still looks like a copy. Left to try is to record the failed commit's stamp beside the counter:
`known_issue_failed_binding_looks_like_a_copy`.

**Test:** `log_of_a_killed_process_changes_no_backup_that_replaces_its_database`.
