# A transient read error left a complete epoch lost

Found by a model-run test of disk faults, on real processes.

**Symptom.** Four stores were wiped and repaired one at a time. After a transient `EIO` on all logs, every message was back, but the epoch
counted as lost. The same happened on the successors of departed stores.

**Cause.** The repair deleted the index, which alone recorded that a group was complete. A restored log counted only as a member's original copy.

**Fix.** Before it deletes an index, a store writes a fingerprint of each complete group's message ids to `completed-v1-EPOCH`. A group that
has exactly those ids again is complete. That holds whatever has happened to the disk since, so the marker cannot become stale.

**Cost.** One small file per damaged epoch. If the index is unreadable at the same time, there is no fingerprint, and the earlier rule applies.

**Tests.** `epoch_is_complete_after_repaired_wipes_and_a_transient_read_error_on_every_store` and `epoch_is_complete_after_a_transient_read_error_on_every_successor`.

**Open.** A model-run test of this fix made the index unreadable too, and the epoch stayed lost, because `discard_damage` then deletes the only
record of its completeness. Left to try is to write the marker when a merge completes a group:
`known_issue_repaired_epoch_is_complete_after_a_transient_read_error_on_every_log_and_index`.
