# A restore succeeded with a stale chain, a damaged backup, or after a fast clock

All three were found by a model-run test of the operator's tools. `network restore` exited with 0 in each.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A registration was lost, and a withdrawn member returned. | Only running relays showed that `--chain` was stale, and no answer counted as no objection. | It refuses if no relay answers, unless the operator passes `--allow-unconfirmed-chain`, and if the chain in `--backup` continues `--chain`. | `stale_chain_is_refused_although_no_relay_answers` |
| All five restored replicas stopped for good. | The new snapshot shared a damaged block of the member tables, which nothing had read. | It checks the hash of every block. | `backup_with_any_damaged_block_is_refused` |
| After a restore with a clock 2 h ahead, the next one's replicas never started. | Its log index was the former restore's plus one, below the backup's, so the new snapshot was not promoted. | The index exceeds the backup's by the changes since, and 1,000 more. | `restore_supersedes_a_backup_whose_log_index_is_ahead_of_the_clock` |

**Cost.** A restore on an offline machine needs the option. Each restore reads the whole backup.

**Limits.** Nothing can show that a stopped relay has a later chain.

**A sibling.** Relays compared no checkpoint from before the restore's time, which the fast clock had put in the future. They now
compare every one of the current replicas. `conflict_is_found_after_a_restore_whose_time_is_in_the_future` fails without that.
