# A wiped replica let others discard an unreadable log

Found by a model-run test of the fixes up to 595bf85. Two replicas with 8 s of read errors cut the last copies of an entry whose
third holder was wiped. A reading of the code found two siblings.

**Cause.** `Node::open` ended strict reads once three replicas had sent it any message, even a recovering one with an empty disk.
A message also counted for ever, although its sender could have stopped since. And the installation of a restore file read without
any guard, so a late one could cut the entries that the restored registry had committed.

**Fix.** `discard_guard.rs` permits a discard only while the heartbeats of a majority, each under 2 s old, say that Raft runs. The
installation discards an unreadable snapshot only if the log precedes the restore, and an unreadable log only if the snapshot does.
Otherwise the relay does not start, and keeps the file.

**Cost.** A replica with an unreadable file counts as unreachable. After a restart of all five, bad sectors on two of them, or on one
beside an absent replica, need `force-recovery`. A restore onto bad sectors in both the log and the snapshot needs those files moved away.

**Limits.** A discard is the loss of one disk at a time when a majority runs. The replica recovers as a wiped one does.

**Tests.** `transient_read_error_beside_a_wiped_replica_loses_no_member`,
`majority_that_has_stopped_running_permits_no_discard_of_an_unreadable_log` and
`installation_discards_an_unreadable_file_only_if_the_state_precedes_the_restore` fail without the fix. On real processes with 15 s of
`EIO`, the registry asked for a restore without the fix, and with it registered a member 1.2 s after the errors ended.
