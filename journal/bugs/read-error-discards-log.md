# Read errors made a home discard its own log

**Found by** a model-run test of [the checksum](stale-log-changes-backup.md), which had caused it. With `EIO` on the log, an opening deleted a confirmed
channel. One `EIO` on a healthy home also printed the advice to restore another backup.

**Cause.** SQLite reports `EIO` as `SQLITE_CORRUPT`, and any read error as a line of `integrity_check`. Both counted as a defect. The file alone was
intact, so the log looked foreign. A second pass ran under the same fault.

**Fix.** A defect counts only if neither the file nor the log has an `errno` (`SQLITE_FCNTL_LAST_ERRNO`). Otherwise the opening fails with that error and changes nothing.

**Rejected.** A copy in memory for the check needs as much memory as the database. A log that is set aside is useless without the file that was replaced, and keeps
that file's keys and messages on disk.

**Cost.** None. A corrupt database takes one pass less.

**Test:** `read_errors_neither_discard_a_log_nor_report_a_torn_copy`.
