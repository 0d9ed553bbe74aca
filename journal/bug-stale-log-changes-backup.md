# A former database's log changed the backup that replaced it

**Found by** a model-run test of [the fix for replaced homes](bug-replaced-home-stale-owner.md). A backup was moved over
`client.sqlite` under a running `listen`. The next `listen` exited with 0 after one of four accepted messages.

**Cause.** A checkpoint left the last transaction in `client.sqlite-wal`. SQLite empties that file at the last close, but not after
a kill or once the database has moved. The next open applied its pages, here a newer cursor, to the backup.

**Fix.** Each checkpoint after a commit also empties the log. Comparing inodes was rejected, because `cp` keeps the inode.

**Cost.** A truncation per commit, and the next commit needs the log's blocks again, also on a full disk. It was not timed.

**Limit.** A kill between the commit and the truncation, or another process's read just then, still leaves pages. The documented
restore into an empty directory has no log.

**Test:** `log_of_a_killed_process_changes_no_backup_that_replaces_its_database`.
