# The tail of the peak's deliveries

The goal was a p99 of 420 ms on 400 simulated relays. All figures are single runs of `message_cost` in virtual time, on a busy machine that inflates
the measured CPU time. `--trace-file` and `scripts/message_hops.py` give the causes and legs.

| Run | p50 / p99 / p99.9 before, ms | After |
|---|---|---|
| `--scale 1 --short`: 400 relays | Not run; 632 at the p99 in 0.3.0 | 280 / **418** / 455 |
| `--scale 0.02 --relay-count 80`: a whole epoch at a tenth of the load per relay | 261 / 457 / 1,391 | 259 / 405 / 526 |
| The default: a whole epoch on 20 relays | 347 / 697 / 1,295 | 336 / 571 / 947 |

A short run has no epoch boundary. No run had both 400 relays and a whole epoch.

## Waits in the sender

On 80 relays, every delivery of the slowest hundredth had waited in its sender. Such waits now make a quarter of that tail.

| Cause | Change |
|---|---|
| A phone held four placeholders and eight proofs. But 7% of the messages are at least the fifth of their phone within 2 s, mostly in an epoch's first seconds and in its last, when few phones have ids left. | Calls to `prepare` from the last 5 s count beyond both limits. |
| A leftover placeholder's proxy was a store of the next message, which then waited for the echo. | The placeholder moves while the user types. |
| A phone without ids had the next epoch's placeholder at its start, but no proof. | The proof starts once that epoch's root is final. |
| An absence lost an id. | [Placeholders outlast their connection.](lost-placeholders.md) |

The four were measured together. Deliveries that waited for a reservation without a dial fell from 1.8% to 0.3%, and those that waited only for an echo from 2.1% to 0.7%.
Large messages always do the latter. A phone that sends within a second of its return still needs a dial, a root and a reservation.

## Waits on the path

A fifth of the messages belong to the Asian cells, whose votes take 105 ms, and those made nearly all of the path's tail. These runs have 80 relays at the
peak's load per relay, with 3,000 phones. They count only the deliveries that did not wait in their sender.

| Variant | p99, ms | CPU per message, ms | Proofs |
|---|---|---|---|
| Before | 444 | 3.22 | 2.08 |
| Voters from 90 ms away verify the proof themselves | 433 | 3.27 | 2.45 |
| Also, their coordinator's batch of proofs waits for no slot | 428 | 3.35 | 2.46 |
| Also their commit | 423 | 3.34 | 2.46 |
| **Also their own batch of proofs** | **416** | **3.52** | 2.46 |
| Also, reservations wait 10 ms for a packet to share; not kept | 415 | 3.53 | 2.46 |

The last four rows include the sampled check of grants below. A busy relay does none of this, so the capacity should stay, but that was not measured.
**Among 20 relays the price is higher,** because two fifths of the messages have distant votes: 4.51 ms instead of 3.86, for 35 ms at the path's p99.

Sending the request before the coordinator's verdict was not built. After the third row it could save about 5 ms, and a forged proof would cost three verifications.

## The roofline

On 400 relays the path's p99 is 414 ms, and that of its propagation alone 395. Moving the fanouts in a trace of 80 relays gives:

| Fanout | Propagation, ms | With the measured waits |
|---|---|---|
| In a random hub, as built | 395 | 416 |
| In the coordinator's hub, with one fanout per hub | 375 | 395 |
| Always in eastern North America | 362 | 391 |
| In the best hub for each delivery | 345 | 380 |

One fanout per hub would triple a phone's subscriptions for 21 ms. One central hub would give its relays 3.4 times their delivery work, and its loss would end every
subscription. Neither was built, because the goal is met without them.

Among 20 relays the propagation alone takes 478 ms through near proxies, and a third of the deliveries pass a distant one. A message's second hop must be outside
its 15 validators and stores. The goal of 480 ms on 20 relays is therefore out of reach with these rules.

## The reservations' cost

The coordinator checked the five grants, which the phone checks again. It now checks one in 32, and all of a retry. Handling reservations fell from 160 to 53 µs per message.

A reservation's packets and bytes are unchanged, and a message costs 33.5 KB on 400 relays. One reservation for several ids was not built: the ids of an epoch have different cells.

## Messages that the peak does not offer

Three real runs of 90 s at `--scale 0.05` left 933 to 1,098 messages unoffered, up to 1.2%, and three of 0.3.0 left none. The first guess was that placeholders waste ids.

But the plan does this before any client runs. The peak's rate is exactly the phones' whole quota, so a phone that is offline at an epoch's end leaves ids that no other can use.
`Plan::build_schedule` gives these counts over all 60 start seconds:

| Duration | Start within its epoch | Messages without a sender |
|---|---|---|
| 90 s | 1 to 29 s, so that no epoch is whole | 0 |
| 90 s | Any other second | 580 to 1,133, or 0.6 to 1.3% |
| 180 s | Any second | 1,266 to 2,286, or 0.7 to 1.3% |

0.3.0 chooses senders in the same way, and left 0.9 to 1.0% in earlier runs. The six runs' start times were not recorded, so the phase is a likely explanation and a few wasted ids are not ruled out.
Runs that compare this figure need the same phase.

Those runs also took 6.57 ms of CPU time per message instead of 4.39. It was already 5.3 ms before this work, and `message_cost` prices this work at 0.65 ms more on 20 relays:
0.85 more proofs, in nearly three times as many batches, and 0.7 more commits of shares. The remaining 0.6 ms are unexplained, because no real run was profiled.

## Fault tests

`backlog_uses_the_spare_capacity_beside_new_messages` failed for two reasons.

- A burst's further placeholders were refused under the overload, and delayed the drain by about 0.4 s. A phone with a failed placeholder now requests none of those.
- In two seeds, four relays named the last one to recover from the overload. Its mark cost a fifth of the throughput. Replicas now mark nobody for 6 s after an overload of the network.

The wrong first guess was that the smaller batches cost packets. Without them the drain was no faster.

The expected failure of a crash rested on four random draws, and is now scripted. After its failover, a cell that has lost its coordinators stays below 600 ms.
The three expected failures of catch-ups each show in at least 10 of their 20 seeds, so no change of timing turns them by chance.
