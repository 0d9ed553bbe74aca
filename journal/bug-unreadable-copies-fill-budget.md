# The copies of unreadable logs filled the disk budget

Found by a model-run test of disk faults. After a transient `EIO` on each log, a half-full store refused all writes.

**Cause.** An `unreadable-EPOCH` file stayed after peers had completed its epoch. Restoring its records needed the budget that the copies had used up.

**Fix.** The copy is removed when the epoch becomes complete, and the restoring append ignores the budget.

**Cost.** While an epoch is incomplete and its copy unreadable, the copy can take the store over its budget. It may be the only one of an accepted message.

**Tests.** `backup_of_an_unreadable_log_is_removed_once_the_epoch_is_complete` and `records_are_restored_although_the_backup_has_used_up_the_budget`.

**Open.** After the error on all stores, every message is delivered again, but the epochs count as lost. The repair has deleted the index, which alone
showed that the copy was complete. No fix was tried. `known_issue_epoch_is_complete_after_a_transient_read_error_on_every_store` shows it.
