# A client whose home was deleted still confirmed sends

**Found by** a model-run test of [the fix for replaced homes](replaced-home-stale-owner.md). After `mv` of an open home to another
file system, `send` and `create_channel` succeeded, and the moved home had neither the message nor the secret.

**Cause.** `check_path` took every missing directory for a renamed one.

**Fix.** It looks for the database in the directory that it has opened, and fails with `HomeReplaced` if it is gone. That costs one descriptor.

**Test:** `writes_succeed_in_a_renamed_directory_and_fail_in_a_deleted_one`.
