# The copies of unreadable logs filled the disk budget

Found by a model-run test of disk faults. After a transient `EIO` on each log, a half-full store refused all writes.

**Cause.** An `unreadable-EPOCH` file stayed after peers had completed its epoch. Restoring its records needed the budget that the copies had used up.

**Fix.** The copy is removed when the epoch becomes complete, and the restoring append ignores the budget.

**Cost.** While an epoch is incomplete and its copy unreadable, the copy can take the store over its budget. It may be the only one of an accepted message.

**Tests.** `backup_of_an_unreadable_log_is_removed_once_the_epoch_is_complete` and `records_are_restored_although_the_backup_has_used_up_the_budget`.

## Restored epochs counted as lost

After the error on all stores, every message was delivered again, but the epochs counted as lost. The repair had deleted the index, which alone
showed that the copy was complete.

**Fix.** The copy's name records that: a log that had lost nothing becomes `unreadable-full-EPOCH`. Once that reads intact and is restored, the store counts as
one that has restarted. A separate marker was dropped on paper, because it would outlive a copy that an operator deletes. Progress marks are compared with the copy's length, so a rollback stays a loss.

**Cost.** A store that starts with an unreadable log signs for no further message of that epoch, and is not ready until the next. One copy therefore has all its receipts.

**Tests.** `epoch_is_complete_after_a_transient_read_error_on_every_store`, `transient_read_error_on_every_store_loses_no_message`,
`epoch_stays_lost_if_the_backups_of_its_unreadable_logs_have_lost_records` and `rollback_of_logs_that_are_unreadable_at_the_start_leaves_the_epoch_incomplete`.
