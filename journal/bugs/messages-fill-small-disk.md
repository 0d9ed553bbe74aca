# Messages filled a replica's file system, and left no room for the registry

Found by a model's reading of the code, and reproduced on real processes with one small disk.

**Symptom.** A relay whose file system was smaller than its budget stored messages until no byte was free. Three such replicas would stop the registry.
Nothing expires once the lease has ended, so it would not resume.

**Cause.** Messages left a sixteenth of the budget to the other roles, whatever the size of the file system. Disk pressure does not protect up to three
small disks of a group.

**Fix.** They leave a sixteenth of the budget or of the space that the relay can reach, whichever is smaller. Expiry past the lease was rejected on paper:
wrong clocks could then delete every message, and a disk that filled in a day would still wait six more.

**Cost.** One `fstatvfs` for each batch. A store on a nearly full file system refuses messages earlier, and until that sixteenth is free.

**Limits.** If another program fills the file system, the operator still has to free space.

**Test.** `messages_leave_room_for_the_registry_on_a_file_system_that_is_smaller_than_the_budget` fails without the fix.
