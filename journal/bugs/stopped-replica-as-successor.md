# A replica that a conflict had stopped could not become a successor

A model-run test of the registry suspected it from the code. On eight real relays, `replace-replica c a` timed out after the restore
if a conflict had stopped a, and passed if a restarted first.

**Cause.** The restore cleared the conflict, but the task that runs Raft had ended. The replica also kept the greatest height that
its relay had ever reported, which can be that of the revoked chain, and its signer kept that chain's next height.

**Fix.** Once its relay has followed a restore, the replica recovers and runs again, as after a restart. It takes the height of
each head that its relay reports, and its signer starts over when its state has a later restore.

**Failed attempt.** Without the signer's part, a became a voter but signed nothing, so the registry stopped with three replicas up.

**Tests.** `replica_that_a_conflict_has_stopped_becomes_a_successor_after_the_restore`, `replica_follows_its_relay_to_a_lower_height`
and `signer_signs_a_restored_chain_below_the_revoked_one_and_never_returns` fail without the fix.
On the eight relays, a now replaces c, and registers a member
with only two other replicas running.
