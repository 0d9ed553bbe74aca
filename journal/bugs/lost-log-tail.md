# A store did not notice that an open log had lost its end

Found by a reading of the code and a model-run test of the relays, and reproduced in tests. The store then answered like an intact one, which can end
`wait_until_caught_up` early.

| Case | Cause | Fix |
|---|---|---|
| A truncation during downtime, or damage to the last write before a power cut | Both have the shape of a torn write. | After each batch's fsync and before its receipts, the store syncs the log's length to `written-EPOCH`. A shorter log is damaged. |
| A rollback to a copy from after the last freeze | [Progress marks](undetected-rollback.md) named only indexes. | A mark also names the last record. It goes with the next response to each neighbor, which polls the log every 2 s. |

**Failed attempt.** Each batch first sent its mark to four relays in packets of its own, which narrowed the window to 50 ms. The extra
wake-ups changed the relays' batching: one burst test failed without a delay, and three seeded failover tests changed their outcome with one.

**Cost.** Two fsyncs for each batch instead of one, so a receipt comes one fsync later. At most one signature for each batch,
and about 100 bytes for each neighbor every 2 s. Neither was measured.

A [later fix](undetected-rollback.md) covers the last 2 s and restarted peers.

**Tests.** These failed without the fix: `open_log_that_was_partly_truncated_during_downtime_is_listed_as_lost_until_complete`,
`damage_to_the_last_write_before_a_power_cut_is_detected` and `rollback_to_a_copy_from_after_the_last_freeze_is_detected`.
`torn_write_does_not_count_as_a_loss` guards the other side.
