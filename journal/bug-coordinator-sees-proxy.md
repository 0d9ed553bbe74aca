# A coordinator links a member's messages by their proxy

Found by [the privacy audit](privacy-audit.md#the-proxy-that-a-coordinator-sees). It is still open. No log or message names the proxy, but a modified
coordinator can record the link on which each message arrives.

**The fix is a second hop,** as reads of open epochs have. It was worked out by reading, and not built: it changes every message's path, and the
flood, overload and failover workloads could not be rerun in the time left. Passing `Publish` through today's hop would break the following.

| Part | What breaks | What it needs |
|---|---|---|
| Choice of the hop | A hop that validates or stores the message can match it with the proxy by time. | Draw it for each request, outside both groups, in the coordinator's region and reachable in the view. None below 20 relays. |
| Bans | The proxy counts accusers by target. One lying coordinator could ban an honest phone through three hops, and one lying hop in three coordinators' names. | Record the hop and the coordinator of each report, refuse both from then on, and ban at three disjoint pairs. The hop keeps a cancelled stream open for its verdict. |
| Floods | The coordinator's queues are fair by sender, so a lying proxy would get every hop's share. | A quota for each proxy at the hop, with a refusal that the phone holds against the proxy. It must exceed the busiest honest proxy's rate. |
| Priorities | The hop drops `is_low_priority` and `is_retry`. | Pass them on. |
| Flow control | The proxy checks the backlog and the liar list for the hop only. A large message would wait at the hop, uncounted. | Both checks for the coordinator's link, and a byte bound and delay notices at the hop. |
| Failover | A silent hop looks like a silent coordinator, and is a third relay that can have written a refusal. | A new hop for each hedge, the hop among a refusal's authors, and its trip in the hedge's delay. |
| The audit | `proxy_avoidance` and `ProxyLinks` take the coordinator's sender for the proxy. | Follow the hop's frames. |

By the audit's estimate it costs 2 KB, two frames and 10 ms for each message.

**A store singles out 3.2% of channels** among 20 relays, by the regions of their fanouts. Drawing fanouts from all regions would end that, and send most deliveries
over another continent. [The fanouts' design](fanout-regions.md) compares the cheaper options, none of which reaches zero. It was not tried again.

**Tests.** `known_issue_coordinator_gets_no_message_from_a_proxy_of_the_phone` and `known_issue_fanouts_are_drawn_from_every_region`, which are
expected to fail.
