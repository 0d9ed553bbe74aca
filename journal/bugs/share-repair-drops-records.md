# A share repair dropped records of a busy epoch

**Found by** a model's reading of [share repair](share-repair-needs-quorum.md), and reproduced in the relay's test cluster.

**Symptom.** A wiped validator whose cell had no quorum took only 32,768 of an epoch's 40,001 records from the last voter. If that voter was wiped next,
an offender whose share was among the rest kept its stake.

**Cause.** `MAX_UNCONFIRMED_RECORDS` cut off what one peer alone had sent, and the peer then counted as merged.

**Fix.** The limit is gone. `MAX_MERGE_PAGES` still bounds one answer at 524,288 records, which is more than a validator can vote on in an epoch.

**Cost.** While a cell has no quorum, a liar can add 50 MB per epoch to the disk of a wiped validator instead of 3 MB. For a day that is 72 GB, which can fill the disk.
The threat model excludes that, so each peer's unconfirmed records now get a 64th of the disk: 2.5 GB by default, or 18 hours of a cell at the peak.
A limit per epoch was dropped on paper, because a small disk would again lose most of one busy epoch. The counts are in the repair's marker, or each restart would give
the liar a new share. A merge has the same limit. Without it, a liar's endless pages added 52,800 records instead of 1,200 in `endless_merge_pages_get_a_sixty_fourth_of_the_disk`.

**Test.** `share_repair_takes_every_record_of_a_busy_epoch_from_the_last_voter` fails with the limit. It was not run on real processes.
