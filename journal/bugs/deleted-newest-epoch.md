# A store missed the deletion of its newest epoch, or of one that 0.2.0 wrote

Found by a model-run test of [an earlier fix](deleted-epoch-counts-as-intact.md): `wait_until_caught_up` returned without accepted messages.

**Cause.** `indexed-v1` advanced at the next freeze, so it lagged by an epoch. 0.2.0 wrote no such marker.

**Fix.** The marker advances once the index is written. Without a marker, an epoch without files between two indexes is lost.

**Failed attempt.** A task of its own for the marker changed the simulator's schedule, and `zone_cut_seeds_that_once_failed_pass` failed. The task that writes
the index now writes the marker too. Epochs that are indexed together after a start can stay outside it until the next freeze.

**Cost.** A store of 0.2.0 that was stopped while it caught up counts the remaining epochs as lost, until it has merged them.

**Test.** `deleted_epoch_is_lost_if_it_is_the_newest_or_precedes_the_marker_format`.
