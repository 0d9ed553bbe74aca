# Two restarts could make an intact epoch count as lost

A model-run test of the core gave the lead. In simulation, four stores started on full disks and then again with room, and their
open epoch stayed incomplete, although no message was missing.

**Cause.** A relay announced its incarnation before that was on disk. The next start claimed the same number, and took the peers' copy for
proof of a rollback.

**Fix.** The merge requests, which carry the claim, wait until it is stored. Storing it at the very start was dropped on paper: a wiped relay that
fails to start a few times would overtake its old number, and hide the wipe.

**Cost.** One more fsync before a restarted validator votes.

**Test.** `start_whose_incarnation_was_not_stored_does_not_make_the_next_one_count_as_a_loss` failed without the fix. It was not run on real processes.
