# Leaving a channel wrote the database to the temporary directory

**Found by** a model's reading of the code, and reproduced in a test.

**Cause.** Above 2 MB, `VACUUM` kept its copy in an unlinked temporary file. Keys and messages could thus reach a disk without the home's encryption,
even from a client without a home.

**Failed attempt.** Every connection kept its temporary data in memory. In a model-run test with 300,000 messages, leaving their channel then took
228 MB for the statement journal of one `DELETE`. Leaving another channel took 348 MB for `VACUUM`.

**Fix.** Leaving and pruning delete 500 messages per statement. `VACUUM` runs on a second connection, whose VFS creates the unlinked file in the home.
Both cases take 26 MB on real processes. Other temporary data stays in memory.

**Cost.** The erasure needs space in the home for two copies of the remaining database, instead of one. A home that was opened on a full disk has no second
connection, and still uses memory.

**Tests:** `vacuum_opens_no_temporary_file_outside_the_home`, `deletion_of_a_long_history_needs_bounded_memory`.
