# On a full disk, a home of 0.4.0 could be neither read nor backed up after the upgrade

**Found by** a model-run test of the upgrade, on a full tmpfs.

**Cause.** The migration needs a journal and new indexes, and its error ended the opening.

**Fix.** The client then migrates a copy in memory, and reads and backs up that. A transaction that changes a row fails with the full disk's error. Calls try the file again, for at most a tenth of the time,
so a running client recovers once there is room.

**Cost.** Until then the whole database is in memory, and nothing can be deleted, because such a home has no `reserve`.

**Rejected.** An uncommitted migration on the file itself, which would keep other processes out.

**Test.** `home_of_an_earlier_release_is_read_and_backed_up_on_a_full_disk_and_migrated_once_it_has_room`.
