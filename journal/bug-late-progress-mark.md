# A late progress mark made healthy epochs count as lost, and not the rolled-back one

Found by a model-run test of [the stored progress marks](bug-undetected-rollback.md), as their regression.

**Symptom.** Seven of eight relays returned on old disks, and the eighth brought their marks three epochs later. A catch-up then took 80 s, and
a plain restart lost the current epochs. The rolled-back epoch became complete.

**Cause.** The loss was dated by its detection. Indexes from before the detection still took their logs for surviving ones.

**Fix.** The loss ends with the epochs that were open at the start, at no cost. `late_progress_mark_loses_no_epoch_that_opened_after_the_start` fails without that.

**Still open.** The rolled-back epoch counts as complete, as it did before marks were stored.

- It can become complete after the marks arrive (`known_issue_late_progress_mark_keeps_the_rolled_back_epoch_incomplete`). An attempt rebuilt the indexes of
  the incomplete epochs as damaged, reported them to peers as lost meanwhile, and paused merging for 5 s. The test still failed, for a cause that was not found, so that was undone.
- It can be complete before they arrive (`known_issue_late_progress_mark_reopens_a_complete_epoch`). One complete store completes the others again, so all would
  have to revoke that together. That was not tried.
