# An app that copied its own suspended home lost later writes

Found by a model-run test of the clients. After an in-process copy and one `selkie status`, a new channel and five queued messages
were gone.

**Cause.** SQLite uses POSIX record locks, which a process loses when it closes any descriptor of the file. `suspend` kept the
connection open, so the next process took itself for the last one and unlinked the log.

**Fix.** A suspended client closes the database between calls. The script passes with and without the kill.

**Cost.** Each call on a suspended client opens the database.

**Test.** `app_that_has_copied_its_suspended_home_still_shares_it`.
