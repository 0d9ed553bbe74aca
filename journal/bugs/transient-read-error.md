# A transient read error destroyed intact records

Found by a reading of the code, and reproduced in tests.

**Symptom.** One block of an epoch's log gave `EIO` on all seven stores for a few minutes, as shared storage can. The message was
gone afterwards. A validator that could not read an old handoff backlog once, for any reason, deleted it, and the offender kept its stake.

**Cause.** The repair replaced the log with a copy that had zeroes for the block. The validator took a failed load for an empty
backlog, which counts as finished.

**Fix.** The repair keeps the former file as `unreadable-EPOCH`. Each merge of the incomplete epoch scans it and appends what
has become readable. A validator's reads no longer repair anything, and a backlog that was not read whole is handed off again every 20 s.

**Cost.** A repaired log can take twice its space until it expires. A restored message can take ten minutes to appear.

Later fixes cover [the epoch's completeness](unreadable-copies-fill-budget.md) and [the other files](read-error-discards-chain.md).

**Tests.** `transient_read_error_on_every_store_loses_no_message` and `backlog_outlasts_a_read_error` failed without the fix.
