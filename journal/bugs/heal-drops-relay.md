# The end of a long partition or outage dropped a relay that was restarting

A lead from reading, also reported by a model-run test of the operator's tools. It was reproduced in simulated time only.

**Cause.** Silence counted whether or not the replica could have heard the relay. Once four fifths of the relays were back, the
timeout fell from a day to an hour, which the others had already used up. That day was really `--evidence-retention`.

**Fix.** The timeout stays at a day, or a longer evidence retention, for an hour after a partition. That first fix missed replicas
that were themselves paused for an hour, or cut off from each other for a day. So a replica that has been without a majority for
five minutes now counts silence from the end of that, as it does after a restart.

**Cost.** A dead relay is dropped up to an hour later.

**Tests.** `relay_that_is_restarting_when_a_partition_or_an_outage_ends_gets_an_hour`,
`relay_that_is_restarting_when_the_replicas_resume_from_a_long_pause_is_not_dropped`,
`partitioned_side_gets_a_day_whatever_the_evidence_retention`. `relay_that_stays_dead_is_dropped_after_the_lease` let its hour
pass in one jump of every timer, which is such a pause. It now takes 60 steps, with the same deadline and assertions.
