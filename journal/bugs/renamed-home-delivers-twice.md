# Two readers got each message after a restore that renamed the former home

**Found by** a model-run test of the Python bindings, with a client that was suspended during the restore.

**Cause.** It opened the database by path again, but its lock files only if they were deleted.

**Fix.** Each claim compares the open lock file with the one at its path. The owner's lock does so only after a release, because a running
owner still uses the former database.

**Cost.** One `stat` per claim.

**Tests:** `claim_excludes_the_readers_of_a_home_that_has_replaced_a_renamed_one`, `owner_follows_a_replaced_home_only_after_a_release`.
