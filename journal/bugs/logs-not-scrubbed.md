# Damage to a running replica's log added up until a restart ended the registry

Found by a model-run test of disk faults. The logs of three running replicas were deleted or damaged, half an hour apart, and `--check` passed. After a
restart of all, the registry needed a restore.

**Cause.** The log, the snapshot's descriptor, the chain and the evidence were read only at a start.

**Fix.** Their owners check them every ten minutes, and rewrite a damaged one from memory.

**Cost.** A write waits while its file is read. Damage within ten minutes before a restart is still repaired only from peers.

**Tests.** `running_replica_rewrites_a_damaged_or_deleted_log_and_descriptor` and `running_relay_rewrites_a_damaged_or_deleted_chain`
fail without the fix.

**Incarnations.** A reading showed the same gap there: damage turned a restart, however much later, into a lost disk. They are now rewritten every ten minutes
(`damaged_incarnations_of_a_running_relay_do_not_make_a_later_start_count_as_a_loss`).
A damaged `owner-v1` would have admitted any relay, and is checked as often (`owner_that_is_damaged_while_the_relay_runs_still_refuses_a_neighbor`).
