# With the default settings, no backup outlived the replicas' disks

**Found by** a model-run test of the known issues. Four relays kept the chain, and `network restore` had no backup to start from.

**Cause.** Only replicas wrote backups, by default beside their data.

**Fix.** Every 10 s a standby reads the replicas' snapshot and log with the requests of a recovering replica, and writes them as a backup. It takes only what two
replicas have. It is no Raft learner, so it counts in no quorum, and replicas of 0.4.0 ignore its requests.

**Cost.** A standby needs a replica's disk space for the backup, and downloads each snapshot's new blocks. A network without standbys gains nothing.

**Test.** `standby_keeps_a_backup_despite_a_lying_replica_and_after_the_loss_of_all`.
