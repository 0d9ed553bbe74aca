# On a full disk, a suspended or closed home could not be read

Found by a model-run test of phones and homes. After `go_offline` and a disk that filled, the history, the status and the identity
export failed with "disk I/O error". For a suspended client that was a regression of closing the database.

**Cause.** The last close deleted `client.sqlite-shm`, and every read needs its 32 KiB.

**Fix.** `SQLITE_FCNTL_PERSIST_WAL` keeps that file. With a `journal_size_limit` the last close empties the log, which SQLite would
otherwise apply to a restored database. The script passes on a full tmpfs, including its two commands on the closed home.

**Left open, and [fixed later](home-without-log-index.md).** SQLite truncates the file and extends it again at each first open, so another writer can take the space in between. With a
program that retried its write in a loop, 20 of 20 commands failed. The error now names the disk, and reads work again once space is
free: `home_is_readable_if_its_log_index_cannot_grow_again`. `locking_mode = EXCLUSIVE` needs no such file, but locks other
processes out, and was not tried.

**Test.** `suspended_home_keeps_the_space_of_its_log_index_and_an_empty_log`. `signal_closes_the_database_and_keeps_its_disposition`
now expects an empty log instead of none.
