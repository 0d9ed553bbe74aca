# `--check` kept failing after an outage with one relay absent

Found by a reading of the code, and [reproduced in simulation](unrecoverable-epochs.md).

**Cause.** The epochs of an outage need all seven stores, and counted as a repair backlog. But each running store had merged all
the others, so taking one down loses nothing.

**Fix.** A store's statistics leave out the epochs that wait only for one unreachable relay. They stay incomplete, and the metric
still counts them. On real processes, the check failed with 121 epochs before the fix, and now passes.

**Cost.** None.

**Test.** A new assertion in
`epochs_of_a_long_outage_complete_once_the_absent_store_is_dropped`.
