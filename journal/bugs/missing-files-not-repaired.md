# A deleted, truncated or unreadable file was not repaired

Found by a model-run test of hosts' faults. With an epoch's log deleted or truncated on four of five relays, `--check` passed, and
the permitted wipe of the fifth lost 3 of 3 messages. A zeroed last sector escaped the scrub too, which was found by reading.

**Cause.** Only a failed checksum counted as damage. Other read errors were logged, and the scrub took a lost tail for a torn write.

**Fix.** The storage layer reports a missing file, a short one and `EIO` as damage. The scrub compares the intact length with the
index, and once per epoch the store compares all files' lengths with the directory. A damaged log no longer counts as a surviving
copy, so an epoch that is damaged everywhere is lost and not complete.

**Cost.** Two more listings of the data directory per epoch.

**Tests.** In the store's `tests/damage.rs`, each of which failed with the fix removed: `deleted_log_is_repaired_within_an_epoch_although_the_scrub_takes_longer`,
`truncated_log_is_repaired`, `log_with_a_zeroed_last_sector_is_repaired`, `log_with_a_bad_sector_is_repaired` and
`epoch_whose_logs_were_all_deleted_is_unrecoverable_and_not_complete`. On real processes, all four deleted or truncated files were back after 45 s.
