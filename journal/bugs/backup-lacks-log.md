# A backup of `client.sqlite` lacked the last commits, or was corrupt

Found by model-run tests of the stake and of the clients. After Ctrl-C on `listen`, a restored copy printed five messages again.
On a full disk, the copy was "malformed" and gave back nothing.

**Cause.** Commits reached the file only at a checkpoint, which a killed process never ran. A checkpoint on a full disk overwrote
old pages and failed at the first new one, and that was only logged.

**Fix.** Every commit is followed by a checkpoint, and first extends the file, so a full disk fails the commit instead. The CLI
takes SIGHUP, SIGINT, SIGTERM and SIGTSTP on a thread that closes the home and then raises the signal again, which keeps `nohup`
working. `Client::create` leaves equal files alone, so that a full home opens. Both scripts pass. A checkpoint after each commit
alone still gave a corrupt copy. A rollback journal was not tried, because a stopped reader would block all writers.

**Left.** SIGKILL or a power cut between the page writes of a checkpoint leaves a file that needs its log until the home is next
opened. So can a disk that fills while another process's checkpoint has just truncated the extension. Both come from reading.

**Cost.** A checkpoint's syncs for each commit; not measured.

**Tests.** `database_file_alone_has_every_commit_of_a_killed_client`, `database_file_that_cannot_grow_has_every_queued_message`,
`signal_closes_the_database_and_keeps_its_disposition`.
