# A test assumed that a replica with a snapshot has a log

`file_that_an_earlier_release_has_stored_is_selected_before_the_first_checkpoint_is_stored` failed in 5 of 330 runs, four at a time on one busy core.

**Cause.** The files of a failed run showed a snapshot and no `registry-log`. A replica that misses the first election downloads a snapshot
before it writes a log, and the test stopped it in between. The relay starts correctly from such a disk, so only the test was wrong.

**Fix.** The test takes a replica that has a log, as a majority does. Its assertion is unchanged.
