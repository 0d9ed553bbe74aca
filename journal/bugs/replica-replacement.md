# Replacing a replica could stop the registry

Found by a model-run test of the registry, in three forms. With exactly three running replicas, the command deadlocked. A
successor that had once crashed made a later, fault-free replacement stop all commits. One dead successor froze the Raft voters,
while later replacements reported success and `--check` passed.

**Cause.** The handover was committed first, and the checkpoint that published it started the successor, although that
checkpoint could need the successor's signature. Nothing could undo a handover or remove a learner, and followers refused a
membership with a learner from an old replica set. The command and the status read the directory, not the voters.

**Fix.** `replica/replacement.rs` derives each step from the applied state: learner, handover, voters. The heartbeats of two
replicas start the successor, and the handover waits until it has applied the log and computed a recent checkpoint. Until then
`CancelReplacement`, which the reverse command sends, ends it. After the handover the voters change as soon as a majority of the
new set is current, with or without the successor. The same steps free each state that 0.2.0 could leave. The status has the
committed voters, and the command and `--check` wait for them.

**Rejected.** Followers cannot check a learner against the pending command: one that lags gets the command, its cancellation and
the learner in a single append. They bound the number of unlisted learners instead.

**Cost.** A replacement takes as long as the successor's download, and other roster commands wait meanwhile. Replicas of 0.2.0
refuse the early learner, so the wire version rose. If only three replicas run and the successor fails just after the handover,
the registry waits for a third one, as after any third failure.

**Tests.** `replica/tests/replacement.rs` crashes the leader, the replaced replica, another follower and the successor at each of
seven stages, and starts from the three logs of 0.2.0. `replacement_by_a_dead_relay_stays_pending_until_it_is_cancelled_or_redirected`
and `registry_check.rs` cover the commands. Six of the registry's tests fail if the handover does not wait for the successor.

On real processes the three forms no longer show. A registry that 0.2.0 had left in each of them answered registrations after the
upgrade, the first one after `force-recovery`. That command then timed out, because it waited for the replica that the resumed log
had replaced (`forced_recovery_waits_for_no_replica_that_has_been_replaced`).
