# The documented backup was corrupt if the app sent during the copy

**Found by** a model-run test of the Python bindings: 12 of 12 copies of a suspended 50 MB home were "malformed".

**Cause.** A suspended client still commits into `client.sqlite`, and a plain copy takes no lock.

**Fix.** `write_backup` runs `VACUUM INTO` on a temporary file, syncs it and renames it. The recipe uses it. No library can make another
program's copy of a changing file consistent. For the same reason, `client.sqlite` alone stays incomplete after SIGKILL in the middle of a
checkpoint, until the home is next opened. `write_backup` reads the log too.

**Cost.** The client's other calls wait during the copy.

**Test:** `backup_is_complete_while_another_client_writes`.

The same model-run test found that a restored backup with a queued message takes over without a `send`. That is intended, because the
message must leave, and the table in `docs/client.md` lacked it. Waiting for a catch-up to show its echo was not tried.

## Plain copies

**A corrupt copy opened without an error.** On real processes, 6 of 15 mixtures of the pages from before and after one `send` had an
index that contradicted its table, and all opened. A copy now gets SQLite's `integrity_check` before its first use, and is refused with
the cause. `identity export` still reads it. That costs one pass over a restored database. A mixture with an intact structure
fails [the checksum](stale-log-changes-backup.md). Test: `copy_that_overlaps_a_write_is_consistent_or_refused`.

**A suspended client used such a copy unchecked.** A model's reading of that fix found that the check ran only at `open` and `resume`, so a
`send` after a restore succeeded in a database that `resume` then refused. The store now checks before its first statement after each
close. At first that cost one pass per call until `resume`, as a model-run test suspected. The store now remembers the stamp of
a verified copy: `closed_store_verifies_a_restored_backup_once`.
Test: `corrupt_copy_that_replaces_a_closed_database_is_neither_read_nor_written`.

**Open: such a copy is not usable,** although the documents of 0.2.0 allowed it. See `known_issue_copy_that_overlaps_a_write_is_usable`.

**Failed attempt.** A suspended client left its commits in the log. Every overlapping copy was then usable, but a copy made after a
`send` lacked that message, which failed `copy_of_a_suspended_clients_database_file_is_complete`. That loss is silent, so the attempt
was dropped. Both would hold if each write of a suspended client replaced the whole file by a rename. That was not built: it copies the
database for each call, and a process that has just opened the old file would share the log of the new one.
