# A call failed although its commit had taken effect

- **Found by:** model-run tests of homes and of the known issues, which made each `fsync` fail in turn.
- **Symptom:** `send` exited with 1 and the text was delivered. `receive` failed and its message stayed read.
- **Cause:** the truncation of the journal commits, and SQLite reports a failure of the sync after it like a rollback.
- **Fix:** each commit that writes puts a new number into the header's `application_id`. After an error, that number shows whether it has taken effect. If so, the sync is repeated and the call succeeds.
- **Cost:** one `stat` and one pragma for each commit, and no further page or sync.
- **Rejected:** looking up the row in each caller, because every write has this fault. A counter with steps of 1, which another process's commit would match.
- **Test:** `commit_fails_only_if_it_has_not_taken_effect`, `transaction_without_a_change_writes_nothing`.
