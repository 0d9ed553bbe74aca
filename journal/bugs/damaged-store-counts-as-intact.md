# A store that had discarded a damaged record ended `wait_until_caught_up` early

Found by a model-run test of the stores' fixes. Two of six relays were down while four accepted a message. On two of those four, a bit
flipped or the log was deleted while they were stopped. With the other two down, the call returned after 0.3 s with an empty history.

**Cause.** A start discarded the damage of an open log and kept no note, and a deleted log left no trace. A listing admitted only
lost disks and read errors, so it also passed for intact during and after the rebuild of a frozen epoch's index.

**Fix.** A store writes `damaged-EPOCH` before it discards anything. It writes `written-EPOCH` after a log's first batch and before the
receipts, so a start notices a log that is missing or has no record. Such an epoch is indexed as lost, and a listing reports every
damaged or lost epoch until it is complete. Both variants of the script now pass on real processes: the call still waits after 40 s.

**Cost.** One more small file and its fsyncs in the first batch of each epoch, not measured. The repair of a frozen epoch needs room for
its marker. An epoch whose open logs were damaged on four stores is now reported as lost.

**Left open, and [fixed later](lost-log-tail.md).** The end marker of a log is not synced, so after a power cut, damage to the last batch looks like a torn write
(`damage_to_the_last_write_before_a_power_cut_is_detected`). The first version of the test showed that, and it is fixed
only for a log's first batch. Counting every torn write as a loss would let a plain power cut of four stores report a lost epoch, and
syncing the marker would double the fsyncs; neither was built. By reading, a log that is cut short during downtime is the same case, and
a disk that cannot take the marker at the start forgets the damage at the next one.

**Tests.** These failed without the fix: `open_log_that_was_damaged_during_downtime_is_listed_as_lost_until_complete`,
`open_log_that_was_deleted_or_emptied_during_downtime_is_listed_as_lost_until_complete`, `frozen_epoch_under_repair_is_listed_as_lost`.
