# `force-recovery` could not resume a replaced replica that was still a voter

**Finder.** A model-run test of the operator's tools.

**Symptom.** With two replicas down, the operator replaced a running one, which restarted just after the handover's checkpoint. It stayed `recovering`, the registry had
no leader, and `force-recovery` said that no reachable replica was recovering.

**Cause.** The command names the recoveries that the registry's status lists, and that listed only the published replicas. Raft still needed the former one's vote.

**Fix.** The status also lists every voter of the logged or reported membership. A successor that is only a learner stays unlisted, so that the command cannot force it.

**Cost.** None measured.

**Test.** `forced_recovery_resumes_a_replaced_replica_that_is_still_a_voter` fails without the fix.
