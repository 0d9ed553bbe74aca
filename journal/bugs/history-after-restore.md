# `list_history` failed as the first call after a restore

**Found by** a model-run test of the clients. After a restore under a suspended client, it failed until another method had run. With a backup from 0.2.0
it left the database unmigrated, and every later call failed.

**Cause.** Its read transaction began before the check and migration of the reopened file, which then ran inside it and were rolled back.

**Fix.** It opens the connection like every other call.

**Test:** `history_can_be_the_first_use_of_a_backup_that_has_replaced_a_closed_database`.
