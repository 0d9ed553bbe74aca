# The gateway's files exposed endpoints

**Found by** model-run tests of guards and of dependencies' known faults: the databases had mode 0644 in a directory that existed before, and
a disabled device's URL was in `devices.sqlite-wal` minutes later.

**Cause.** SQLite chose the mode. `secure_delete` clears only a page's new version, and the log and the main file keep the older ones.

**Fix.** Each database is created with mode 0600, and existing files are restricted. Every 5 s the writer checkpoints and truncates a log
that is not empty. It also zeroes freed pages.

**Cost.** Up to one checkpoint in 5 s. During a backup, each attempt holds registrations up for 100 ms, and the erasure waits.

**Tests:** `databases_are_private_in_an_open_directory_and_after_an_upgrade`, `unregistered_gone_and_replaced_endpoints_leave_the_files`.
