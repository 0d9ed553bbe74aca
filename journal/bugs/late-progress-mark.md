# A late progress mark made healthy epochs count as lost, and not the rolled-back one

Found by a model-run test of [the stored progress marks](undetected-rollback.md), as their regression.

**Symptom.** Seven of eight relays returned on old disks, and the eighth brought their marks three epochs later. A catch-up then took 80 s, and
a plain restart lost the current epochs. The rolled-back epoch became complete.

**Cause.** The loss was dated by its detection. Indexes from before the detection still took their logs for surviving ones.

**Fix.** The loss ends with the epochs that were open at the start, at no cost. `late_progress_mark_loses_no_epoch_that_opened_after_the_start` fails without that.

## The rolled-back epoch stayed complete

**Cause.** A store that had not yet seen its mark reported its log as surviving. Nothing recorded which completeness rested on that report.

**Failed attempts.** One rebuilt the indexes of the incomplete epochs as damaged, reported them as lost meanwhile, and paused merging for 5 s.
The test still failed. No local revocation can be enough, because one store that is still complete completes the others again.
Reopening every epoch in the range of a rollback was dropped on paper: it would also void merges from before the rollback, and let a liar
turn every repaired epoch into a lost one.

**Fix.** A coverage now has *sources*: the members whose own logs the copy includes, each with the start that indexed the log. A merge takes
their union. A store that detects a rollback after it has reported logs signs a notice that names its starts since then, and all relays store and
forward it. Each use of an index, a fingerprint or a peer's page first drops the named sources. The epoch stays complete if the rest meet every write quorum.
So nothing has to happen in order or at once, and a liar's notice does no more than reporting its log as lost would have done.

A restart before the mark arrived hid the rollback, because the disk had caught up with the mark by then. A store now keeps what its disk
had at each of its last 64 starts, and compares a mark with all that followed it. The first version wrote that record in the background, so a crash
could leave a mark of an unknown start.

**Cost.** One small write at each start. An epoch with four uninterrupted stores records no sources. Any other has up to 112 more bytes for each group.
Each relay forwards a notice once to each peer, and takes eight from one relay at a time.

**Limits.** Phones [learn of it separately](finished-epoch-reopened.md). Completeness that a relay of 0.2.0 has reported has no sources, and stays.
If the disk refuses or damages a start's record, and the start before it was under two minutes earlier, its mark can make that store count those epochs as lost, and repair them.

**Tests.** Five tests in `store/tests/late_marks.rs` fail without the notices, among them the two that were expected failures.
`late_progress_mark_voids_no_merge_from_before_the_rollback` and `notices_of_a_liar_are_bounded_and_reopen_no_repaired_epoch` check that no more is voided.
