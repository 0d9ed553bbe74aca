# A phone stayed on two cut-off relays although it reached the other seven

Found by a model-run check of the clients' record. About one reconnect in ten ended that way, for as long as the cut lasted.

**Cause.** The phone took its proxy's view of the other relays for its own. A proxy on the small side called the rest
unreachable, so the standby came from the same side, and nothing ever dialed another.

**Fix.** While proxies have lost most of the roster, the phone dials one of the lost relays, with backoff. The dial stays
outside the list of proxies until it connects, so a real partition sees no change in failover. Proxies on the small side are
closed once others contradict them. The last one takes two such views, since one relay may lie. The script then passed.

`register`, `status` and `withdraw` took any relay that reached one other. They now look for 3 s for one that reaches the
registry. A simulator run with two of seven relays cut off kept the registration deadline without this change too, so it was
not kept as a test.

**Cost.** In a real partition an active phone makes one failing dial every 30 s at most, and an idle one every ten minutes,
after the first few. A registry call on a side without the registry starts 3 s later.

**Test.** `reconnecting_phones_leave_relays_that_reach_only_each_other`.
