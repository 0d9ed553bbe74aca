# A restart revived disk pressure

Found by a model-run test of the relays. Four relays started with wall clocks a day behind, and messages over 1 KiB stayed pending.

**Cause.** The start replayed the logs up to the unchecked wall clock, and never drained the time since the last log.

**Fix.** The replay uses only the epochs' times. The rest is drained once the network time is known.

**Cost.** None.

**Test.** `restart_revives_no_pressure_that_has_drained`.
