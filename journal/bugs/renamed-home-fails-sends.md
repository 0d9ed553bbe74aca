# Processes on a renamed home failed at the next send

**Found by** a model-run test of shared homes. After a rename, a `send` from the new path succeeded, but both running `listen`s exited with 1.
Nothing was lost.

**Cause.** They opened the stamp and the proving key by the former path. So did the displacement of an owner, the reload of the network file, and a resumed database.

**Fix.** While the original path is missing, every file's path comes from a descriptor of the home's directory. A directory that takes the original path
still wins, so a suspended client follows a restore. `openat` was rejected, because SQLite opens its files by path.

**Cost.** Three descriptors per client, and two `stat` calls per use of a path. Linux needs `/proc`. The call for Apple's systems was not compiled.

**Tests:** `renamed_home_binds_ids_and_opens_again_until_another_has_its_path`, `silent_owner_of_a_renamed_home_is_displaced`.
