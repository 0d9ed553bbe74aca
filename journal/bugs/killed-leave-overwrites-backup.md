# The log of a killed `channel leave` overwrote a restored backup

**Found by** a model-run test of [the checksum](stale-log-changes-backup.md). After a kill at any of six syncs, a backup that replaced `client.sqlite` lacked the channel.

**Cause.** A log that covers every differing page passes the checksum. That of `VACUUM` has all pages, so it replaced even another member's backup. And a backup
from just before the leave was identical to the file that the deletion's log continued.

**Fix.** A commit draws a random id once the previous one has reached the file, and keeps both. A log beside an intact file that has neither is discarded.
A leave first commits a write that changes only the id, so that no earlier backup matches the deletion's log.

**Rejected.** Inodes and file times also change when a whole home is copied or moved, and its log must then apply.

**Failed attempt.** A snapshot compared the ids after it had released its read lock, and took a running writer's log for foreign. An existing test caught that.

**Cost.** One more page and three small queries per commit, one more commit per leave, and one pass to recompute the checksum at the upgrade.

**Open.** A backup that equals the replaced file gets the killed process's last commits, because no content tells it from that file, where they can be confirmed.
That includes a leave if the backup was made during it, or its first checkpoint was delayed or failed: `known_issue_backup_that_equals_the_replaced_file_gets_its_log`.
If both the log and the backup are from an earlier release, neither has an id.

No rule at the opening can fix that test. Its files have the same bytes and order of times as a killed home that was copied whole, which must keep its confirmed commits,
as `read_errors_neither_discard_a_log_nor_report_a_torn_copy` demands. A file that is newer than its log also results from a checkpoint that was killed after its first page.
Confirming a commit only after its checkpoint would let any reader fail writes that other processes have already seen.

**Test:** `log_of_a_killed_leave_changes_no_backup`.
