# Leaving a channel wrote the database to the temporary directory

**Found by** a model's reading of the code, and reproduced in a test.

**Cause.** Above 2 MB, `VACUUM` kept its copy in an unlinked temporary file. Keys and messages could thus reach a disk without the home's encryption,
even from a client without a home.

**Fix.** Every connection keeps its temporary data in memory.

**Cost.** `leave_channel` needs memory for the remaining database.

**Test:** `vacuum_opens_no_temporary_file`.
