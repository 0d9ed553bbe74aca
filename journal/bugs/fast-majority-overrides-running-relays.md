# Relays that restarted together with fast clocks overrode the running ones

**Found by** a model-run test of the core. Three of five relays restarted with clocks eight days ahead. The other two followed them, the registry signed a new lease, and all five deleted every text.

**Cause.** A starting relay waits 2 s before it takes the time of fewer than four running peers, but took that of a starting majority at once.

**Fix.** No time is elected ahead of two running relays that agree, so the starting ones take theirs. While two such relays could still be among the absent, a time
that is three minutes after the newest checkpoint waits 2 s, and one after its lease 10 s.

**Cost.** That wait, when a network with two absent relays restarts after an outage.

**Limit.** If fewer than two relays with the network time are reached by then, a majority of fast clocks looks like the end of a long outage.

**Test.** `majority_that_restarts_with_fast_clocks_takes_the_time_of_the_running_relays`.
