# A second hop or proxy can be a fanout of its message

It is fixed for the second hop, and open for the proxy.

**Found by** a model's reading of [the second hop](coordinator-sees-proxy.md). A modified relay with both roles can match a request with a
delivery by time, and so learn the message's proxy.

**Cause.** Senders draw second hops, and readers draw fanouts, from the same relays.

**First attempts.** All phones divided each epoch's roster alike. Sorted by region and id, every second or third relay was a second hop, starting
at an offset that the epoch gave. Fanouts and witnesses came from the rest. Among 20 and 45 relays, no second hop of six phones was then a fanout or
witness of any of them. Dividing by ring position was wrong: with three equal regions, all hops were in one.

Each variant missed a limit of a fault test, so none was kept. In the last two, a retry preferred the cell's regions to the division.

| Second hops | Missed |
|---|---|
| Every third relay, from 40 relays on | Isolation seed 10 with 1,570 ms of 1,500, a crash with 740 ms of 700, and zone-cut seed 0 with reservations |
| The same, with that retry | Isolation seed 6 with 1,610 ms. The run was stopped there. |
| Every second relay, with that retry | Only `zone_cut_seeds_that_once_failed_pass`, with a late message in seed 95. Its fault-free p99 was 490 to 530 ms, against 500 to 510. |

**Fix.** The last variant is now in use (`core/second_hops.rs`). Its miss was [a bug of its own](lagging-view-stalls-sender.md).

**Cost.** Half of the relays serve an epoch's subscriptions, and the other half its second hops. A fanout thus has twice the deliveries in every second epoch,
and the network's sums of the limits per epoch and per hop halve. The effect on capacity was not measured. A phone is twice as likely to return to a fanout after two epochs.

**Limits.** The division is a preference. It yields if its half has no working relay for the role, and on a retry if it has none in the cell's regions.
Phones of 0.2.0 draw fanouts from all relays. `known_issue_second_hop_can_be_a_fanout_of_its_message_after_a_failure` shows the first case.

**The proxy** is not covered, because it outlasts the epochs. Preferring one among the epoch's second hops left 7 of about 60 messages with a proxy that was
a fanout or witness, as before. It also raised the messages that a coordinator gets from their own proxy from 38 to 61 of 320.

Both cases were reconsidered on paper with [the transfer proxies](../transfer-proxies.md), and left. Among 20 relays a message has two or three relays outside its groups in an epoch's half,
so a phone would have to hold most of the roster as proxies, or dial for most messages. And once a half has no working relay, the only way to keep the roles apart is to send nothing.

**A second attempt** required a message's proxy to be in the epoch's half of second hops, and dialed one if necessary. It was measured in virtual time, on 60 unprepared
texts to new channels for each roster:

| Relays | Proxy in the fanouts' half | Coordinator got it from its proxy | Further admissions | p90 and slowest, ms |
|---|---|---|---|---|
| 20 | 31 → 0 | 7 → **24** | 8 | 380, 390 → 480, 530 |
| 45 | 16 → 0 | 1 → 1 | 2 | 380, 430 → 390, 500 |
| 100 | 30 → 0 | 0 → 0 | 3 | 380, 390 → 380, 480 |

Among 20 relays it trades one leak for another, because proxy and second hop then come from the same two or three relays. From 45 on it works, but some texts wait for a dial, so it was not kept.
The next step is to make `plan_proxies` cover both halves in such a roster. Prepared texts and the fault tests were not run with it.

**Tests.** `second_hop_is_no_fanout_of_its_message` was an expected failure before. It did not run on real processes, which would need a modified relay.
`known_issue_proxy_can_be_a_fanout_of_its_message` shows the rest.

With the division, `workloads/privacy.toml` on 20 real relays kept every promise that it tested, and none of 1,132 fanouts and witnesses had the epoch before.
The machine was overloaded, so its latencies say nothing.
