# The slowest messages while relays fail

## Problem

On 80 real relays, a restart of all gave a worst second of 12 s and a slowest delivery of 44 s, and a region's crash 3.1 s. On 400,
`crashes.toml` had a worst second of 33 s. In virtual time none of that showed, but 3 of 42 failover runs with other seeds failed.

## Wrong guess: deliveries that wait for the end of their epoch

The slow deliveries came 33 to 36 s after the crash, and their epoch froze 80 s after it. The tails over 30 s are senders that the
workload takes offline for 30 s, which it may do 2 s after a send. One such message to 2,000 subscribers is 2% of a second's
deliveries. In a traced run, every delivery over 9.6 s had such a sender. `delivery_ms` still counts them, so after an outage
of 2 s its maximum cannot meet the goal of 8 s.

## Causes

They come from logs of each phone's requests, in virtual time and on real relays.

| Cause | Change | Its own gain |
|---|---|---|
| A starting validator dropped merge requests, which were repeated after 2 s. Each step of its start reached other relays up to 1 s late. A backlog then left in rounds of 1, 2 and 4 messages. | The requests wait, the steps are announced at once, and one acceptance releases eight messages unless there was an overload. | Together: restart in virtual time, slowest 5.5 to 3.4 s |
| A merge page covered 2,048 records of all the peer's cells. A relay says that it votes once any of its cells has recovered, so `NO_QUORUM` turned into quick timeouts for 9 s more. Inferred from the replies on 80 real relays. | One request gets four pages of 2,048 records, of shared cells only. | Computed: 18 to 2 round trips for three cells in mid-epoch |
| The restart coincided with a freeze, and 12,000 phones made 300,000 reads in 4 s. | Reads that only confirm a delivered epoch are spread over 30 s. | Not measured alone |
| A subscription that had ended waited up to 10 s for the failover budget. | The budget only keeps a slow request in place. | Five failing fanouts in a row cost under 2 s each. The price: 1,043 subscriptions instead of 506 in the test of saturated links, before flow control |
| A retry could take the last id, so that a later message waited for the next epoch. Found by reading. | It takes only a spare one. | |
| Each moved subscription sent a packet to about a hundred stores. | One round of registrations per 150 ms. Witnesses are replaced over 10 s. | Computed: about a quarter of the packets on 400 relays |
| Surviving coordinators refused 1,000 requests before their windows had grown. | A queue that was empty in the last 1.5 s holds requests for 300 ms. | Not measured alone |
| A crashed region's phones all dialed the eight nearest relays, whose handshakes have a fifth of a core. | They spread over all relays within 100 ms. | It costs about 0.1 s in virtual time, where handshakes are free |
| Phones chose new proxies by an isolated proxy's view, in which only distant relays are left. | They remember their region's round trips, and ignore such a view. | `isolate`, seed 4: 2.05 to 1.32 s |
| Phones kept using a proxy that was losing its peers. | They leave it when its own view worsens suddenly and another's lacks it. | Not measured alone |
| A lying coordinator cost each of its messages a round trip, and each coordinator had to catch a lying store itself. | Relays report liars. After two reports from one group, coordinators choose the liar last and proxies warn phones. | Seed 1: 1.26 to 1.05 times the healthy p99 |
| Two seconds of `NO_QUORUM` earned a backoff of 3 s, which the first refusal as overload raised to 5 s. | The backoff is at most half of the outage, an overload starts its own, and a burst of retries waits 1 s at the coordinator. | Together, on 24 real relays: 7.5 to 5.7 s. The price is probably in the refusals' p99 under overload, now 1.85 s |
| Flow control took a failed peer's unacknowledged window for a slow link, and waited over 4 s for its pong. | Only a peer that still sends, or whose pongs were slow, gets that time. | `isolate` on 24 real relays: 5.0 to 1.3 s, with the next row |
| A retry stayed with an isolated proxy while one other proxy still reached it. | It leaves one that has lost a quarter of the roster more. | `isolate`, seed 13: 1.66 to 1.25 s |
| An idle phone noticed a heal only at its next retry. | Its proxy alerts it when fewer relays are unreachable. | Up to 10 minutes to under 10 s |

## Results

The real runs used 24 relays, 1,200 phones and 400 messages per second, with simulated proofs and a development build on one busy
machine. The first column already had the changes to the budget, ids and registrations, and the machine was busier then.

| Real relays | Early, one run | `71bd752`, two runs | Goal |
|---|---|---|---|
| `isolate`, worst second's p99 | 3.0 s | 1.34, 1.30 s | 1.5 s |
| A region crashes | 2.4 s | 1.29, **1.51 s** | 1.5 s |
| All restart, slowest with an online sender | 9.6 s | 5.3, 4.8 s | 8 s |
| The same with any sender | 37 s | **33, 33 s** | |

On 80 real relays, before the change to the backoff: pause 1.52 s, `isolate` 1.39 s, region 2.9 s and restart 11.6 s, all for the worst
second. In virtual time, 137 of 140 runs pass: seven failover tests with seeds 2 to 21. `--zone-cut` passes 31 of the seeds 2 to 33.

### The backlog

`overload.toml --scale 0.4` for 50 s, release builds of `02d4461` and variants, three runs at a time on an otherwise idle AMD EPYC with
32 vCPUs. Each left a backlog of about 20,000 messages. New messages had a p99 of about 520 ms before the load.

| Retries' target delay | Their 1 s in the queue | Runs | Best 10 s, per second | New messages' p99 from second 40, ms |
|---|---|---|---|---|
| **50 ms** | **In a burst** | 9 | 860 to 1,260 | 551 to 633 |
| 50 ms | Always | 3 | 920, 975, 774 | 578, 587, 575 |
| 75 ms | In a burst | 3 | 992, 1,180, 861 | 776, 612, 631 |
| 75 ms | Always | 3 | 1,086, 1,206, 838 | 744, 605, 620 |

The backlog drained at 46 to 58% of the best rate for 4 s, probably while the phones' backoffs ran out, and then at 95 to 99%. But that
best rate is the drain's own. It was above the rate under the load, yet 75 ms gave about a tenth more in simultaneous runs, so 85% of the
true capacity is **not shown**. The runs came too late to change the target.

## What failed

| Option | Result |
|---|---|
| Leave a proxy that two others cannot reach | Two isolated proxies outvoted the healthy one. On saturated links it made 1,335 subscriptions, and 2,764 without a budget for slow fanouts. |
| Demote an entry store at its first failure | The liar still gave 1.26 times the p99, because most slow messages had it as their coordinator. |
| Merge pages of 8,192 records, which the later restart figures above used | An honest validator passed on a liar's forged records in frames of up to 638 KB, and `--tamper` seeds 430, 1262 and 1538 failed. |
| Hold a burst for 400 or 500 ms | Some answers then took over 700 ms. |

A proxy warns of a liar once in 5 s and then forwards. Refusing always was not built: false reports could then cut a relay off.

## Misses

| Miss | Cause |
|---|---|
| `isolate`, seeds 3 and 17: 1.8 s | All three of one sender's proxies are isolated. It dials only once they have lost every peer. |
| `busiest_relay_lies`, seed 17: one delivery is missing after 9 s | Not traced; probably the last row. On an earlier commit the seed gave 1.24 times, because the second report took 7 s. |
| `--zone-cut`, seed 33: one delivery is later than 10 s after the heal | Its subscription timed out 3 s after the heal, when the view no longer justified an extension. The first read left the epoch incomplete, and the next came after 7 s. |
| `--zone-cut`, seeds 75 and 95: one delivery from the cut's first 2 s is late | In 95 the sender dialed across the cut for 2.6 s, for a proxy outside the message's groups, while its view was incomplete. 75 is not traced. |
| An idle phone whose two proxies pause together waits up to five minutes | Nobody can alert it. A third connection would make that rarer, at the price of a wake-up and a proof for each of its admissions. |
| A proxy or fanout that silently drops deliveries | Only the witness shows it, after the epoch. |
