# A kill during the encryption of a home lost its messages

- **Found by:** a model-run test of homes, which sent SIGKILL at each `unlink` and `rename`.
- **Symptom:** the next opening rebuilt the home from its key file, without the outbox and the history.
- **Cause:** `install_database` deleted the plain database before it renamed the staging file, and an opening deleted any staging file as incomplete.
- **Fix:** the synced file is first renamed to `database.complete`. An opening installs that if the former database is gone.
- **Cost:** one more rename and directory sync for each import, rebuild or conversion.
- **Rejected:** always installing the successor. A kill releases the write lock, so another process can have written to the former database since.
- **Test:** `conversion_that_stops_after_deleting_the_plain_database_keeps_the_texts` and `successor_of_a_killed_conversion_replaces_no_database_that_was_written_since`.
