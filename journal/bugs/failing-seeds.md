# Seeds that missed the failover deadlines

Found by sweeps of the simulations. [The earlier misses](../slowest-messages.md#misses) name the first ones. Each was traced from
the frames of its phones. No limit was changed. The seeds of `isolate` are those of the code just before these fixes.

| Seed | Cause | Fix |
|---|---|---|
| `busiest_relay_lies` 17, at `71bd752` | **Late, not lost:** it came after 83 s. The liar was the phone's proxy, and the delivery never left it. The next reply was the fanout's completion, which did not open. That counted as a crash after the close, whose reads are spread over 30 s. | A reply that does not open starts the read at once. |
| `--zone-cut` 75 | All four proxies were beyond the cut. The phone dialed only once the farthest was overdue, and dialed a proxy outside the message's groups only after the proof. | A phone with only distant proxies dials its own region when the first is overdue. The outside proxy is dialed during the proof. |
| `--zone-cut` 95 | An incomplete view showed one candidate outside the groups, and nothing fetched another for 3 s. | While proxies lose peers and a message waits for a proxy, views are fetched every 500 ms. |
| `--zone-cut` 101 | Alerts had used up the quota of views. Then the message waited for a dial that the view had ruled out. | Those views are outside the quota, and such a dial no longer counts. |
| `--zone-cut` 99 | An epoch was read 18 s after its subscription's end. Inferred: its fanout had failed after the close, during the cut, so the read counted as a mere confirmation. | A fanout that lacked stores has not served its epoch. |
| `isolate` 6 and 48 | A cell lost its quorum. The message kept its id until a retry timer ran out, and then waited for a new proof. | It leaves once a `NO_QUORUM` or a stalled proxy confirms the view. After a failed or hedged request, a proof for another cell is prepared. |

**Cost.** A message whose first request fails can cost one unused proof. A cut costs a few more views, and a dial for phones
without a nearby proxy. A proxy that drops a delivery and then also ends the connection still gets the 30 s of spread.

**Tests.** `last_delivery_that_a_proxy_drops_arrives_within_forty_seconds_of_its_epoch`, `zone_cut_seeds_that_once_failed_pass` and
`messages_leave_a_cell_that_has_lost_its_quorum`. A pinned seed shows its cause only until the random stream moves.

**What failed.** A spare proof from any cell left seed 6 at 1,510 ms. With only some of these changes,
`old_epochs_are_repaired_beside_an_overload` failed once (66 of 87), which was not traced. It passes with all of them.

## Still open

This was the state then. [The last section](#with-the-second-hop-and-distant-fanouts) has the present one.

| Sweep | Before | After |
|---|---|---|
| `isolate`, seeds 2 to 41 | 6 and 37 fail | 37 fails, with 1,507 ms |
| `isolate`, seeds 42 to 61 | Not run | 45 and 58 fail, with 1,550 and 1,670 ms and single deliveries of up to 2.7 s. Their causes were not found. |
| `busiest_relay_lies` | 2 to 41 pass | 2 to 21 pass |
| `--zone-cut`, seeds 102 to 161 | Not run | 157 fails |

In `--zone-cut` 157, a message leaves 11 ms after the cut and arrives after 2.25 s. The proxies' views took up to 1.95 s to show
the other side, and the retry left then. Only a faster failure detection between relays would help, which was not tried. The test is
`known_issue_message_at_the_start_of_a_zone_cut_takes_over_two_seconds`.

In `isolate` 37, a message goes to an isolated coordinator, and its retry through an isolated proxy. Each takes a detection
time, and the proxy's view does not yet show twice the losses of the others. A weaker rule for leaving a proxy
[failed before](../slowest-messages.md#what-failed). One slow message decides a second's p99, because a second has 400 deliveries.

## With monitors at 500 ms again

Restoring the limit of 17 pings a second moved every seed, and showed two bugs.

| Test | Cause | Fix |
|---|---|---|
| `subscriptions_leave_relays_that_reach_only_each_other`: a delivery took over 10 s | An idle phone needs two views to leave a proxy on a minority side. It closed its standby as surplus while the next proxy awaited its admission, again and again. | It keeps three proxies until that admission. |
| `--zone-cut` 75 | By reading, not traced: a round of views skipped a proxy with an open or recent probe, even the one whose alert had caused it. | That proxy is asked as soon as it is free. The seed fails without this and passes with it. |

`isolate` 37, 45 and 58 now take 1,360, 1,200 and 1,280 ms, **which is chance and no fix:** seed 10 takes 1,610 ms, for a cause that
was not traced. It was the only miss of seeds 2 to 21, which ran before the second fix. Its test is
`known_issue_message_just_after_an_isolation_exceeds_the_latency_goal`.

| Tried | Result |
|---|---|
| After a second monitored loss, all pings get the short timeout of a reported peer | Seeds 37, 45 and 58 took at most 1,250 ms, and `--zone-cut` 157 still failed. Not kept: a pong that is 120 ms late would then count as a loss and could cause the next, and it was not run on starved relays. |
| Monitors at 250 ms, and four idle pings a second instead of ten | `isolate` 6 and 10 failed, also before the second fix. |

## A sweep of all failover tests

With `FAILOVER_SEED` 1 to 30, no delivery was missing. `subscriptions_leave_relays_that_reach_only_each_other` passed on all of 115
seeds, and its slowest delivery took 1.1 s. These limits were missed. The causes were not traced, and no fix was tried.

| Fault | Seeds | Result | Limit | Expected failure |
|---|---|---|---|---|
| A tenth pause | 7, 27 | 1,690 ms in the fault's third second; 1,720 ms. Another random stream once gave 2,130 ms. | 1,500 ms | `known_issue_message_just_after_a_pause_exceeds_the_latency_goal` |
| A tenth are isolated | 10, 22 | 1,610 and 1,530 ms | 1,500 ms | `known_issue_message_just_after_an_isolation_exceeds_the_latency_goal` |
| A tenth crash | 22 | 632 ms | 600 ms | `known_issue_crash_of_a_tenth_raises_the_p99_above_600_ms` |
| The busiest relay lies | 11 | 1.21 times the p99 | 1.2 | `known_issue_liar_raises_the_p99_by_over_a_fifth` |
| Large messages at 1 Mbit/s | 3, 27 | 1.28 and 1.26 times the bytes | 1.25 | `known_issue_large_messages_cost_over_a_quarter_more_at_1_mbit_s` |

## With the second hop and distant fanouts

Those [privacy fixes](coordinator-sees-proxy.md) made half of all seeds miss. The slowest deliveries were traced from their phones' frames.

| Cause | Fix |
|---|---|
| A failed fanout's replacement was distant. | It is drawn nearby. |
| A distant relay was pinged only after its own report, and a second report could wait 500 ms. | Two reports about different peers start a round of pings to all, at most every 30 s. Reports wait 250 ms. |
| Most relays beyond a cut have no monitor on this side. | If a quarter of that round is overdue, they get the short timeout of a reported peer. |
| An isolated proxy's view took up to 1.1 s to differ from a healthy one's. | After 550 ms without any frame, and a timeout, it shows all peers as unreachable and alerts its phones. |
| Crashes cause no alerts, so messages went to dead relays and to a cell without a quorum for seconds. | A proxy alerts when it loses a quorum or a twentieth of the roster. |
| Quick refusals as unreachable doubled the backoff. | The first three add none. |
| A view from 1.4 s before made a healthy proxy count as cut off. | Only views from the last second count. |
| Alerts used up the quota of views before those showed the whole cut. | Its burst is 12 instead of 6. |
| `--zone-cut` 151: the phone kept dialing relays that its view had ruled out, and closed working proxies for them. | It dials only relays that the view reaches, and such dials yield first. |
| `busiest_relay_lies` 4: a proxy ended a subscription with a forged `is_last`, got the next one, and dropped a delivery. | That counts as the proxy's failure. No test shows this one. |

| Misses | Before | Privacy fixes alone | After |
|---|---|---|---|
| A tenth pause | 2 of 30, up to 1,720 ms | 10 of 24, 1,630 ms | 1 of 30, 1,651 ms |
| A tenth are isolated | 2 of 30, 1,610 ms | 16 of 24, 1,800 ms | 0 of 30, 1,430 ms |
| A tenth crash | 1 of 30, 632 ms | 17 of 24, 750 ms | **3 of 30,** 640 ms |
| Bytes at 1 Mbit/s | 2 of 100 | 0 of 32 | 0 of 100 |
| A queue of over 1 s in that test | 1 of 100 | 1 of 32 | 2 of 100, 1.05 s |
| `--zone-cut` 130 to 161 | 157 | Not run | 157, and 151 before its fix |

**No fix was made for the bytes or the liar.** The bytes' misses were not traced, and went away with the new fanouts. The liar's ratio was at most
1.08 in 15 seeds, probably because the fault-free p99 is higher.

**Cost.** A fault of many relays costs a ping on every link, and wakes idle phones once more. The short timeouts were not run on starved relays.

**What failed.** Polling the views while two proxies contradict each other left four isolation seeds above the limit, one at 2.8 s.

| Open | Cause | Expected failure |
|---|---|---|
| Crash 24, 25 and 27 | The fault-free p99 leaves 110 ms, and a request in flight to a crashed coordinator loses about 200. | Any of four seeds |
| Pause 11 | All proxies of one phone pause, and it notices at its next request or probe. Traced on a build that just met the limit. | A small region pauses |
| `--zone-cut` 157, 2.09 s | One proxy needs 1.55 s to lose the other side, and the phone believes the view that reaches the most. | That seed |
| The queue at 1 Mbit/s | Not traced | None: after later changes of timing, and no fix, seeds 1 to 300 stay below 1 s |

## With reservations and homes

No fault seed broke a promise: 400 plain, 500 with reservations, 200 with those and a tamperer, and 200 with homes on disk. Of 104 zone cuts,
[one missed the heal's deadline](fanout-lost-after-heal.md). Three of the 50 with reservations had a delivery of 2.1 to 2.9 s in the
cut, two of them long after its start. With that fix, 200 shorter cuts in which a relay paused just after the heal met its deadline.

These were traced, and stay open:

| Miss | Seeds | Cause |
|---|---|---|
| Bytes at 1 Mbit/s among 20 relays, up to 1.54 times | 2 of 20 | A relay obeys delay notices only once it knows that a fifth of its links are slow, which keeps one slow or lying relay from stalling a message. Until then a coordinator ends its attempt after 3 s, or a proxy drops the notices, and the phone sends again. The test is `known_issue_large_message_is_repeated_while_a_relay_knows_of_few_slow_links`. |
| A tenth pause, up to 1,640 ms | 2 of 24 | In seed 10, all three proxies of a phone pause, and the first replacement is in the message's groups. Seed 22, at 1,520 ms, was not traced. |
| A tenth are isolated, 1,700 ms | 111 | The message's first two coordinators are isolated, and each takes a detection time. |
| A tenth crash, 620 ms | 3 | A cell loses a coordinator, and its messages take up to 635 ms even without a failed request. |
| A message in a cut's first 800 ms | About a tenth take over 2 s, and about 1% over 3 s | The phone believes the view that reaches the most, and dials or uses relays that its other proxies have lost. One view lagged by over a second. The slowest message took over 7 s, because the phone then fetched no view until its dial timed out. |

| Tried for the last one, and not kept | Result |
|---|---|
| Avoid a relay that two recent views have lost | 101 of 300 seeds miss 2 s instead of 115 |
| Seven prompt reroutes instead of three | 108 |
| Poll the views while every candidate proxy is missing from one | None takes over 6 s, but the same 13 of 400 seeds miss 3 s. No test showed the difference. |
