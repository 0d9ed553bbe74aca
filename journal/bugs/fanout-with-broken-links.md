# A fanout with a few broken links delayed messages by over a minute

Found by a model-run test of the core. Three of 16 real relays lost their links to six others, and 36 of 1,280 deliveries took over 55 s.

**Cause.** Only a message's entry store and its attester tell the fanouts. A fanout that reached neither learned of the message from the listing after
the freeze. Its phones stayed, because it reached most relays.

**Fix.** While two stores of a prefix are unreachable, a fanout that is no store of it repeats its registration every 3 s, at the reachable stores in turn.
That replays the store's entries, and the fanout fetches what it lacks. A request that a store announce every write would be faster, but needs a
new message and still a replay. It was not built.

A first version polled as soon as the stores were unreachable, and zone-cut seed 101 missed a deadline. Polls now leave a fault's first
3 s to the failover.

**Cost.** Such a message takes up to 3 s longer, or 6 s at the start of the fault, and another 3 s for each polled store that lacks it. During any outage of two relays, the entries
of their common prefixes are listed again every 3 s.

**Test.** `fanout_that_reaches_neither_the_entry_store_nor_the_attester_polls_another_store` failed without the fix.
