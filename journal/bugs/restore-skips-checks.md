# A restore revived a refunded member or a revoked delegate, or was ignored

**Found by** model-run tests of keys and of the known issues.

| Symptom | Cause | Fix |
|---|---|---|
| `--without-chain` took a backup from before a refund. | The age was measured against the chain, which was the backup's own. | If later checkpoints can exist, the operator's clock counts too. |
| It took an outdated network file, with a revoked delegate. | The option skipped the comparison of the key lists. | The comparison always runs. `--discard-published` is for a backup with a thief's keys. |
| With a slow clock, the replicas ignored a repeated restore. | Both had the time of the chain's head. | The command stores each restore's time beside the key, and exceeds it. A relay logs an error for a file that is not later than its pending restore. |

Refusing a clock that is behind the chain would not have covered one that was ahead and then corrected.

**Cost.** An unconfirmed restore after an outage of two days needs `--allow-old-backup`.

**Tests.** `backup_is_dated_by_the_clock_if_later_checkpoints_can_exist`, `repeated_restore_is_later_than_the_previous_one_whatever_the_clock_shows`,
`successor_recovers_the_network_from_a_thiefs_restore_with_a_backup_from_before_all_key_changes`.
