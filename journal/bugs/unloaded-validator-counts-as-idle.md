# Leavers finished before a validator that restarted after the lease had handed off

A lead from a model-run reading of [an earlier fix](removed-holder-lets-offender-escape.md). The last voters of an offender's share finished
while the holder of the other share had sent nothing, so stopping them would have saved the stake.

**Cause.** A validator reads its shares only in a leased epoch, and once its disk allows it. Its peers counted it as idle from its checked clock and first checkpoint on.

**Fix.** `Heartbeat.has_unloaded_shares` is set until then, and such a peer is not timed.

**Cost.** Those leavers wait until the registry extends the lease.

**Test.** `last_voters_of_a_share_wait_for_a_validator_that_has_restarted_after_the_lease` failed without the fix.
