# An intact log counted as lost without its index

Found by a model-run test of disk faults. After the indexes of all stores were deleted or briefly unreadable, `--check` failed and readers were told of a loss.

**Cause.** Any damage in an epoch, and any missing index before `indexed-v1`, counted as a loss of the log.

**Fix.** A log that has no damage, no recorded loss and an end marker gets a new index with the coverage `Unknown`. An index that is readable again is kept.
A complete epoch without messages gets an empty log.

**Cost.** One small file for each empty epoch. An empty epoch of an earlier release, or a log whose end marker a power cut has taken, still counts as lost with its index.

**Test.** `intact_logs_do_not_count_as_lost_with_deleted_or_unreadable_indexes`.
