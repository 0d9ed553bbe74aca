# A former database's log changed the backup that replaced it

**Found by** a model-run test of [the fix for replaced homes](replaced-home-stale-owner.md). A backup was moved over
`client.sqlite` under a running `listen`. The next `listen` exited with 0 after one of four accepted messages.

**Cause.** A checkpoint left the last transaction in `client.sqlite-wal`. SQLite empties that file at the last close, but not after
a kill or once the database has moved. The next open applied its pages, here a newer cursor, to the backup.

**Fix.** After each checkpoint, a write that is rolled back gives the log a new salt, which invalidates its frames. Comparing inodes
was rejected, because `cp` keeps the inode.

**Failed attempt.** The first fix truncated the log, so every commit needed new blocks. A model-run test of it filled the disk for 3 s. A
binding then failed after its stamp was renewed, and the home took itself for a copy.

**Cost.** One more sync per commit. It was not timed.

**Test:** `log_of_a_killed_process_changes_no_backup_that_replaces_its_database`.

## A kill in the middle of a write

**Found by** a model-run test of that fix. A kill between a commit and the new salt leaves valid frames. After kills of a busy `listen`, six
of eight restores in place were corrupt, and printed messages twice.

**Cause.** Nothing tied the pages of one commit together. For the same reason, a plain copy with half of a transaction opened if its structure was intact.

**Fix.** Each commit updates a checksum of all rows. The first process to open a home verifies it, with SQLite's integrity check, if the log is not
empty or the file has changed since the log. It holds an exclusive lock and runs no checkpoint.

| File with its log | File alone | Result |
|---|---|---|
| Intact | Any | Opens with the log, as after any crash |
| Corrupt | Intact | The log is another file's, and is emptied |
| Corrupt | Corrupt | Refused and left unchanged. `identity export` still tries to read it. |

A backup that lacks only the log's commits thus gets them. Stored triggers count the changes of other programs, so their writes cause no refusal.

**Rejected.** A commit counter matches a log with a file, but not the pages within a copy. Checksums per page pass for a mixture of intact pages.

**Cost.** Two more pages per commit, a hash per changed row, and the creation of the triggers for each write of a suspended client. One pass over the
database at the upgrade, after a kill and after a restore. Statement journals are in memory. A home that is corrupt for another reason is now refused after a kill.

**Limits.** A copy from 0.2.0 has no checksum, and gets only the integrity check. `cp` over an open file has [its own fix](overwrite-in-place.md).

**Tests:** `log_of_a_process_killed_before_its_checkpoint_*`, `torn_copy_*` and `copy_opens_after_a_write_by_another_program`.
