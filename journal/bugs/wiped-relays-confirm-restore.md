# Wiped relays confirmed a restore to its new replicas

**Found by** a model's reading of the restore, then shown on nine real relays. Three of the four relays outside the new replica set were wiped,
and the fourth, the only holder of a registration, was down. The registry started without `force-recovery`, and lost the registration.

**Cause.** A replica does not count a relay that has reported height 0. A wiped relay reports that only to the replicas of its network file.
It learns of new ones from the restored chain, whose height it then confirmed.

**Fix.** A relay whose first checkpoint is that of a restore reports height 0 until the replicas continue it.

**Cost.** Such a restore waits for the other relays or `force-recovery`, as one on the former replicas does.

**Limit.** A wiped relay still counts if it has first copied the old chain from another relay, as in [the guard's limits](fork-guard-below-half.md).

**Test.** `new_replicas_count_no_wiped_relay_as_confirming_a_restore` failed without the fix.

## After a restart, or with the restore file

**Found by** a model's reading of this fix. The relay kept the fact in memory only, so after a restart it confirmed the restored height to a replica that had restarted too.
A wiped relay that was given the restore file confirmed at once, and a second restore that arrived as an update also cleared the fact.

**Fix.** The chain's file ends with a `has_only_restore` record, in the same atomic write as the restored chain. It holds until a checkpoint is no restore.
Earlier releases skip the record.

**Cost.** A wiped relay that has the restore file no longer counts toward the half, so more restores need `force-recovery`.

**Tests.** `wiped_relay_confirms_no_restore_after_a_restart` and, on real processes, `wiped_relay_with_the_restore_file_confirms_no_restore`. Both failed without the fix.
