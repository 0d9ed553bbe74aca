# Wiped relays confirmed a restore to its new replicas

**Found by** a model's reading of the restore, then shown on nine real relays. Three of the four relays outside the new replica set were wiped,
and the fourth, the only holder of a registration, was down. The registry started without `force-recovery`, and lost the registration.

**Cause.** A replica does not count a relay that has reported height 0. A wiped relay reports that only to the replicas of its network file.
It learns of new ones from the restored chain, whose height it then confirmed.

**Fix.** A relay whose first checkpoint is that of a restore reports height 0 until the replicas continue it.

**Cost.** Such a restore waits for the other relays or `force-recovery`, as one on the former replicas does.

**Limit.** A wiped relay still counts if it has first copied the old chain from another relay, as in [the guard's limits](bug-fork-guard-below-half.md).
So does one that restarts with the restored chain, for a replica that has restarted too.

**Test.** `new_replicas_count_no_wiped_relay_as_confirming_a_restore` failed without the fix.
