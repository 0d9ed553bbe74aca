# A transient read error left a complete epoch lost

Found by a model-run test of disk faults, on real processes.

**Symptom.** Four stores were wiped and repaired one at a time. After a transient `EIO` on all logs, every message was back, but the epoch
counted as lost. The same happened on the successors of departed stores.

**Cause.** The repair deleted the index, which alone recorded that a group was complete. A restored log counted only as a member's original copy.

**Fix.** Before it deletes an index, a store writes a fingerprint of each complete group's message ids to `completed-v1-EPOCH`. A group that
has exactly those ids again is complete. That holds whatever has happened to the disk since, so the marker cannot become stale.

**Cost.** One small file per damaged epoch.

**Tests.** `epoch_is_complete_after_repaired_wipes_and_a_transient_read_error_on_every_store` and `epoch_is_complete_after_a_transient_read_error_on_every_successor`.

**With an unreadable index.** A model-run test of this fix made the index unreadable too, and the epoch stayed lost, because there was nothing
to take the fingerprints from. A repaired store or a successor now writes them as soon as a group is complete, or at its next start if they are missing.
Members with their own logs need none, because those complete the epoch again. Reading the marker also erased it after a read error, and no longer does.

That costs one more file and fsync for each repaired or inherited epoch. `repaired_epoch_is_complete_after_a_transient_read_error_on_every_log_and_index` and
`epoch_is_complete_after_a_transient_read_error_on_the_log_and_index_of_every_successor` fail without it.
