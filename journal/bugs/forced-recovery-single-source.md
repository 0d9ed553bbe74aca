# `force-recovery` believed any single replica

Known from the review of the recovery's design. After the command, one replica's snapshot or log was adopted even by a replica
whose own disk was current, so a liar could replace the state.

**Cause.** The command lowered the number of holders from two to one for the whole recovery.

**Fix.** It waives only the silent replicas. One holder is believed only if the replica's own disk and what two others hold give
no state, or one that ends below the published chain. Whatever is adopted, a replica whose checkpoints contradict its relay's
stops.

**Limit.** If only one replica has the state, its owner keys and spent vouchers are taken on its word, as from a backup. No
checkpoint covers them.

**Cost.** One more round of 100 ms.

**Test.** `forced_recovery_installs_no_snapshot_of_a_single_replica_that_it_does_not_need`, which fails with the old
number of holders. It was not shown on real processes, because that takes a lying replica.
