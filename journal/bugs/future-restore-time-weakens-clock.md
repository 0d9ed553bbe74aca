# A restore with a fast clock let three replicas set the network time for too long

**Finder.** A reading of the code.

**Symptom and cause.** `is_restore_in_progress` compared the head's time with the restore time, which comes from the operator's clock.
Until that time had passed, three restarted replicas could set the network time without a majority of the roster.

**Fix.** It asks whether the head is the checkpoint that the operator has signed.

**Test.** `restore_with_a_future_time_ends_with_the_first_checkpoint_of_its_replicas`.
