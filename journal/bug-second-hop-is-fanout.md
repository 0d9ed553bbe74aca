# Open: a second hop or proxy can be a fanout of its message

**Found by** a model's reading of [the second hop](bug-coordinator-sees-proxy.md). A modified relay with both roles can match a request with a
delivery by time, and so learn the message's proxy.

**Cause.** Senders draw second hops, and readers draw fanouts, from the same relays.

**Attempt.** All phones divided each epoch's roster alike. Sorted by region and id, every second or third relay was a second hop, starting
at an offset that the epoch gave. Fanouts and witnesses came from the rest. Among 20 and 45 relays, no second hop of six phones was then a fanout or
witness of any of them. Dividing by ring position was wrong: with three equal regions, all hops were in one.

Each variant missed a limit of a fault test, so none was kept. In the last two, a retry preferred the cell's regions to the division.

| Second hops | Missed |
|---|---|
| Every third relay, from 40 relays on | Isolation seed 10 with 1,570 ms of 1,500, a crash with 740 ms of 700, and zone-cut seed 0 with reservations |
| The same, with that retry | Isolation seed 6 with 1,610 ms. The run was stopped there. |
| Every second relay, with that retry | Only `zone_cut_seeds_that_once_failed_pass`, with a late message in seed 95. Its fault-free p99 was 490 to 530 ms, against 500 to 510. |

The last is the one to continue from. It halves the relays that serve an epoch's subscriptions, and its cost in capacity was not measured.

**Seed 95** was again the only miss after [the last fix to fanouts](bug-fanout-without-stores.md). The cut starts at 39.8 s, and the message is queued at 41.5 s.
The trace shows no relay passing on a request of its size until 47.0 s. That one gets its votes and reaches the fanouts in 0.3 s. So the wait precedes
the second hop, and is no timeout of a hop across the cut. What the sender waits for was not found, because the trace omits phones' frames.

**The proxy** is not covered, because it outlasts the epochs. Preferring one among the epoch's second hops left 7 of about 60 messages with a proxy that was
a fanout or witness, as before. It also raised the messages that a coordinator gets from their own proxy from 38 to 61 of 320.

**Test.** `known_issue_second_hop_can_be_a_fanout_of_its_message`.
