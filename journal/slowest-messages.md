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
| A merge page covered 2,048 records of all the peer's cells. A relay says that it votes once any of its cells has recovered, so `NO_QUORUM` turned into quick timeouts for 9 s more. Inferred from the replies on 80 real relays. | A page has 8,192 records of shared cells. | Computed: 18 to 2 round trips for three cells in mid-epoch |
| The restart coincided with a freeze, and 12,000 phones made 300,000 reads in 4 s. | Reads that only confirm a delivered epoch are spread over 30 s. | Not measured alone |
| A subscription that had ended waited up to 10 s for the failover budget. | The budget only keeps a slow request in place. | Five failing fanouts in a row cost under 2 s each. The price: 1,043 subscriptions instead of 506 in the test of saturated links, before flow control |
| A retry could take the last id, so that a later message waited for the next epoch. Found by reading. | It takes only a spare one. | |
| Each moved subscription sent a packet to about a hundred stores. | One round of registrations per 150 ms. Witnesses are replaced over 10 s. | Computed: about a quarter of the packets on 400 relays |
| Surviving coordinators refused 1,000 requests before their windows had grown. | A queue that was empty in the last 1.5 s holds requests for 300 ms. | Not measured alone |
| A crashed region's phones all dialed the eight nearest relays, whose handshakes have a fifth of a core. | They spread over all relays within 100 ms. | It costs about 0.1 s in virtual time, where handshakes are free |
| Phones chose new proxies by an isolated proxy's view, in which only distant relays are left. | They remember their region's round trips, and ignore such a view. | `isolate`, seed 4: 2.05 to 1.32 s |
| Phones kept using a proxy that was losing its peers. | They leave it when its own view worsens suddenly and another's lacks it. | Not measured alone |
| A lying coordinator cost each of its messages a round trip, and each coordinator had to catch a lying store itself. | Relays report liars. After two reports from one group, coordinators choose the liar last and proxies warn phones. | Seed 1: 1.26 to 1.05 times the healthy p99 |
| An idle phone noticed a heal only at its next retry. | Its proxy alerts it when fewer relays are unreachable. | Up to 10 minutes to under 10 s |

## What failed

| Option | Result |
|---|---|
| Leave a proxy that two others cannot reach | Two isolated proxies outvoted the healthy one. On saturated links it made 1,335 subscriptions, and 2,764 without a budget for slow fanouts. |
| Demote an entry store at its first failure | The liar still gave 1.26 times the p99, because most slow messages had it as their coordinator. |
| Hold a burst for 400 or 500 ms | Some answers then took over 700 ms. |

A proxy warns of a liar once in 5 s and then forwards. Refusing always was not built: false reports could then cut a relay off.

## Misses

| Miss | Cause |
|---|---|
| `isolate`, seed 13: 1.66 s | Two of the sender's three proxies are isolated, and the message needs a new one outside its groups. |
| `busiest_relay_lies`, seed 17: 1.24 times | At 100 messages per second, the second report from one group took 7 s. |
| An idle phone whose two proxies pause together waits up to five minutes | Nobody can alert it. A third connection would make that rarer, at the price of a wake-up and a proof for each of its admissions. |
| A proxy or fanout that silently drops deliveries | Only the witness shows it, after the epoch. |
