# A rolled-back store indexed an epoch before it learned of the rollback

Found by a reading of the code, and reproduced in a test. Four stores were rolled back while all relays were down, and the epoch
became complete without a message that only those four had held.

**Cause.** Restarted peers have no progress marks, so only the stored incarnations show the rollback. Validators compare those
after a write, and the store had indexed the epoch as plain downtime by then. Only a store with an empty disk waited.

**Fix.** A store indexes an epoch that an earlier start can have written to only once its relay votes, or 5 s after its clock check.
Always waiting 5 s was tried first, and made `wiped_stores_do_not_count_toward_the_five` miss its deadline.

**Cost.** The repair after a restart begins up to 5 s later. A comparison that takes longer is still too late.

**Test.** `rollback_to_an_earlier_incarnation_leaves_the_epoch_incomplete_after_all_relays_have_restarted` failed without the fix.
