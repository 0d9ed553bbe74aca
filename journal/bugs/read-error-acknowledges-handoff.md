# Validators acknowledged a handoff that they could not match

Found by a model-run test of disk faults. The majority's shares gave `EIO` for 25 s at a heal, and the offender was never slashed.

**Cause.** The receiver matched only the pages that it could read. It also ignored the shares that its full disk had refused.

**Fix.** After a partial read, the acknowledgement says `is_incomplete`, and the sender repeats the backlog after 20 s. Refused shares are matched in memory.

**Cost.** With a permanently bad sector at a receiver, that epoch's backlog is repeated until it expires. That at first [blocked handovers](damaged-shares-block-handover.md).

**Tests.** `handoff_is_repeated_after_a_read_error_of_its_receivers` and `shares_that_two_full_disks_have_refused_meet_at_the_heal`.
