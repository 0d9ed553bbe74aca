# The empty answers of wiped stores ended the wait for a pushed text

**Found by** a model's review, and confirmed with a test. The push reported itself complete without the text, and no later push read for it.

**Cause.** A wake-up's read counted every finished listing toward its quorum, also that of a store which had lost the epoch with its disk, or of a successor that lacked it yet.

**Fix.** It counts answers with the catch-up's `Gap`, in which such a store counts only once it is complete. Two reports that the epoch is unrecoverable end the wait too.

**Test:** `text_stays_pending_until_its_wiped_stores_are_repaired_or_report_it_as_lost`.
