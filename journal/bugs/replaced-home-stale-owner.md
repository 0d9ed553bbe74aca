# A process on a deleted home became the owner of the new one

**Found by** a model-run test of apps and the terminal commands. After a restore into a recreated home beside a running `listen`,
`listen --timeout` exited with 0 without an accepted message, and `send` timed out.

**Cause.** The old process took the deleted `owner.lock` for a displacement and locked the new one, with its connection still on
the deleted database.

**Fix.** Each driver step and each transaction compares the open database's inode with its path. After a mismatch the client
releases the lock, and fails with `HomeReplaced` for good. It does not open the new file, which can be half copied or another
member's. A suspended client has no file open, and still follows a restore.

**Sibling.** An `owner.lock` with a second hard link never counted as deleted, so its stopped owner was not displaced. The path
now decides.

**Cost.** About three `stat` calls per step.

**Tests:** `running_client_fails_and_leaves_the_lock_to_a_home_that_has_replaced_its_own`,
`owner_is_displaced_although_its_lock_file_has_a_hard_link`.
