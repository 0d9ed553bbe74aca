# The peak on separate machines

## Setup

All machines were virtual, with AMD EPYC vCPUs that have AVX-512 IFMA. Their traffic passed through a tunnel in user space,
which used their own cores and added at least 2 ms to each round trip, on top of the simulated world latency. Each relay
was pinned to one vCPU. Eight phones used the real prover and all others simulated proofs. Each row is one run of
`selkie-sim run --hosts` and `selkie-sim merge`.

## First attempt: six relays on a machine

The unscaled peak on 67 relay machines and 30 phone machines of 8 vCPUs (`9e9c376`) accepted about 2% of the messages on the
phone machine that was inspected, and was stopped after 65 s. Six relays on a machine had worked in a network of 80, so we
expected it to work for 400. It did not: on the relay machine that was inspected the tunnel's thread was at 92% of a core,
TCP round trips were 207 ms at the median and 7.9 s at the 90th percentile, and relays refused most requests as `unreachable`
or `no_quorum`. Our explanation is that with 400 peers few frames share a packet. The network did not recover while the
load lasted.

## Unscaled runs

400 relays on 200 machines and 60,000 phones on 48, each with 4 vCPUs; 2 million members; 20,000 messages/s for 180 s. TCP
round trips on one relay machine were 12 ms at the median, and its vCPUs 86% busy.

| Workload | Commit | Accepted | Delivery p50 / p99 (ms) | Registration max | Removal max | Violations |
|---|---|---|---|---|---|---|
| `peak` | `3aa9b50` | 3,573,048 of 3,573,048 | 347 / 613 | 3.3 s | no offender | 0 |
| `crashes` | `6ff03e0` | 3,573,740 of 3,573,740 | 355 / 653 | 6.5 s | 2.8 s | 0 |
| `partition` | `6ff03e0` | 3,029,936 of 3,029,936 | 815 / 100,821 | 106 s | 4.7 s | 2,085, of P1 |
| `botnet` | `6ff03e0` | 3,344,002 of 3,345,088 | 1,327 / 125,483 | 40 s | 12.5 s | 1,118, of P1 |

- The peak made 467 real and 3,626,022 simulated proofs. The checker judged 19,367,038 deliveries, and found every message
  on 7 disks. The histories took 56 MB, and merging them 52 s.
- The peak misses three targets: p99 is 613 ms against 450, and the busiest relay used 65% of a core against 50% and
  31.5 Mbit/s against 20. The median relay sent 17.1 Mbit/s. The largest replica had 257 MB and the largest other relay 75 MB.
- Relays spent 10.8 ms of CPU per message, against 10.5 ms with 80 relays and 10.4 ms with 20 at the same load per relay.
- In `crashes`, 99.87% of the messages were accepted within 2 s, and all 960 offenders were removed.
- `partition` breaks P1 for 2,085 of 4,433 registrations, and keeps the other promises. After the heal the backlog took the
  network from about 1,100 to 35,000 acceptances a second, the registry went from term 2 to term 5, and one replica grew to
  1,154 MB. Some registrations were answered 105 s after the heal. The cause is not known; at scale 0.05 it does not happen.
- `botnet` breaks P1 for 1,118 of 4,433 registrations and is far from its latency target. 1,086 messages were pending after a
  drain of 25 s. Nothing invalid or excess was delivered. The run is a poor model in both directions: the bots shared the
  phone machines' 48 addresses, cores and tunnels with the honest phones (the generator lagged by up to 7 s), and they
  made only 23% of the planned invalid-proof attempts and 45% of the planned connections.
- In each of these two runs one relay machine's history is missing: in `partition` we moved its directory too early, and in
  `botnet` the machine was lost. It was replaced by an empty history that marks its two relays as down, so those are not judged.

## Vote routes

80 relays on 40 machines and 12,000 phones on 9; 4,000 messages/s for 60 s; `3aa9b50`, without and with the change in `5ecc40f`.
The runs of a pair were simultaneous, on different machines, and the third pair swapped the machines of the first.

| Route | Delivery p50 (ms) | Delivery p99 (ms) | Acceptance p99 (ms) | Relay CPU (s) |
|---|---|---|---|---|
| Straight to the stores | 288, 290, 284 | 457, 458, 438 | 624, 637, 619 | 2,519, 2,490, 2,553 |
| Back to the coordinator | 326, 333, 326 | 554, 560, 559 | 755, 758, 753 | 2,374, 2,361, 2,334 |

The direct route is about 100 ms faster at p99 and costs 7% more CPU, so it is the one for a relay with CPU to spare.

## Latency against load

The same 80 relays and commit, with phones and channels in proportion to the rate.

| Load per relay | Messages/s | Accepted | Delivery p50 / p99 (ms) | Busiest relay | Violations |
|---|---|---|---|---|---|
| 0.25 of the peak | 1,000 | 100% | 276 / 428 | 35% | 0 |
| 1 | 4,000 | 100% | 288 / 457 | 69% | 0 |
| 2.5 | 10,000 | 100% | 364 / 557 | 81% | 0 |
| 5 | 20,000 | 10.6% | 19,489 / 64,737 | 88% | P1, P4 |

Five times the peak collapses. Most registrations went unanswered, and after a drain of 12 s 13,224 of 450,036 due deliveries
were missing. The drain was too short to tell whether they were lost or late. The busiest relay sent 378 Mbit/s. We did not
find out whether the relays or the tunnels gave way first.

## Faults at scale 0.05

20 relays on three machines and 3,000 phones on one or two, each with 8 vCPUs. Every offered message was accepted in every run,
and none was lost or delivered twice.

| Workload | Commit | Registration max | Removal max | Violations |
|---|---|---|---|---|
| `crashes` | `1ac331c` | 3.0 s | 0.9 s | 0 |
| `partition` | `1ac331c` | 10.8 s | 2.8 s | 1, of P1 |
| `partition`, with hedged registry calls | `6ff03e0` | 6.5 s | 2.2 s | 0 |
| `power-cuts` | `1ac331c` | 6.6 s | 4.1 s | 0 |
| `flapping` | `1ac331c` | 4.8 s | 1.7 s | 0 |
| `roster-churn` | `1ac331c` | 2.5 s | 1.1 s | 0 |
| `roster-churn`, with a new replica that has no bulk-load file | `0efc21c` | 2.5 s | 0.9 s | 0 |
| `lost-disks`, `liar`, `clock-skew` | just before `8a90648` | 7.7, 7.9, 7.0 s | 0.9 s | 0 |
| Real partition of one relay machine and one phone machine, 40 s | `1ac331c` | 8.3 s | 2.4 s | 0 |
| Real power loss: all relay machines twice, and one alone | `3aa9b50` | not measured | not measured | 0 |

- The runs just before `8a90648` had a probe that ran into the proxy's admission limit and saw a root only every 5 s, and one
  saturated phone machine. `partition`, `flapping` and `power-cuts` then had 39, 24 and 1 violations of P1. They were repeated
  with the probe fixed and two phone machines, which left the one real miss above.
- A power loss dropped what had not been synced. A restarted machine has lost its probes' records, so deadlines are judged
  only from its last restart. The first such run reported 39 offenders as never slashed for that reason; phone machines
  now record the checkpoints too.
- On one machine with 16 vCPUs for the relays and the generator together, `peak` at this scale (`6ff03e0`) accepted everything,
  but was overloaded for 45 s, in which 24 registrations took up to 15.9 s.

## The same faults on `c980b38`

One run each, on three relay machines and two phone machines. All offered messages were accepted, with no violation.

| Workload | Accepted | Delivery p50 / p99 (ms) | Registration max | Removal max |
|---|---|---|---|---|
| `crashes` | 178,870 | 305 / 737 | 2.5 s | 0.8 s |
| `partition` | 165,162 | 352 / 78,080 | 6.6 s | 2.7 s |
| `power-cuts` | 178,346 | 384 / 13,316 | 5.2 s | 1.8 s |
| `lost-disks` | 178,870 | 301 / 768 | 3.8 s | 0.9 s |
| `flapping` | 177,393 | 472 / 22,331 | 4.9 s | 1.7 s |
| `liar` | 178,870 | 324 / 11,547 | 2.0 s | 0.9 s |
| `clock-skew` | 178,870 | 292 / 730 | 3.2 s | 0.8 s |
| `roster-churn` | 238,086 | 306 / 773 | 2.4 s | 1.2 s |

## 400 machines, with congestion control

`736dc97`: a machine of 2 vCPUs for each relay, 48 of 4 for the phones, 28 of 8 for the bots. No history is missing this time.

| | `peak.toml` | `crashes.toml` | `partition.toml` | `botnet.toml` | Goal |
|---|---|---|---|---|---|
| Accepted and delivered once | All 3,573,048 | All 3,569,551 | All 3,254,371 | All 3,470,921 | 99.9% |
| Accepted within 2 s | 99.9% | 99.5% | 73% | 77% | |
| Delivery p50 | 420 ms | 429 ms | 760 ms | 767 ms | |
| Delivery p99 | **781 ms** | **1,245 ms** | 116 s | **68 s** | 450 ms; 900 ms with crashes |
| From a request to register until every relay accepts the root, at worst | 3.7 s | 6.5 s | **16.5 s** | **14.4 s** | 10 s |
| Registrations over 10 s, of 4,433 | 0 | 0 | **658** | **145** | 0 |
| An offender blocked at every relay, at worst | | 4.9 s | 10.4 s | 13.8 s | 30 s |
| Busiest relay's CPU, limited by the tunnel | 48% | 49% | 51% | 48% | 50% |
| Busiest relay's bandwidth | **26.9 Mbit/s** | 28.2 | 31.2 | 29.4 | 20 Mbit/s |
| Largest relay / replica | 78 / 265 MB | 96 / 295 MB | 169 / 331 MB | 133 / 319 MB | 256 MB / 1 GB |

| Workload | Delivery p99, before and now | Late registrations | Slowest | Largest replica |
|---|---|---|---|---|
| `peak` | 613, 781 ms | 0, 0 | 3.3, 3.7 s | 257, 265 MB |
| `crashes` | 653, 1,245 ms | 0, 0 | 6.5, 6.5 s | 287, 295 MB |
| `partition` | 101, 116 s | 2,085, 658 | 106, 16.5 s | 1,154, 331 MB |
| `botnet` | 125, 68 s | 1,118, 145 | 40, 14.4 s | 319 MB now |

**The choice of machines was a mistake.** We expected that one relay on 2 vCPUs would do at least as well as two on 4. In
samples during `peak` the tunnel's two processes took 62 to 70% of a vCPU and its kernel workers more, 9 to 13% of the time
was stolen, and 16 to 23% was idle. No relay got over 51% of a core in any run, however far behind it was. Before, the
busiest got 69%. So the 48% at the peak is a ceiling, not a cost that meets the goal.

To separate the code from the machines, six networks of 64 relays ran `peak` for 60 s at the same time on them, where the tunnel
has fewer peers:

| Commit | Delivery p50 (ms) | Delivery p99 (ms) | Relay CPU (s) | Busiest relay (Mbit/s) |
|---|---|---|---|---|
| `df28c22` | 317, 318, 313 | 477, 473, 468 | 1,852, 1,850, 1,836 | 21.0, 20.1, 21.8 |
| `736dc97` | 302, 299, 303 | 455, 458, 463 | 1,714, 1,713, 1,716 | 18.5, 17.8, 18.0 |

The new code is faster there. That does not rule out that congestion control costs latency on starved relays: in `peak`, 0.12%
of the messages took over 2 s and one 34 s, where the slowest had taken 2.2 s. A message that one coordinator refuses has low
priority from then on.

- **After the heal**, acceptance fell from 16,000 to about 9,500 a second for 10 s, where it had fallen to 157. The phones that
  had waited to register were answered 7.1 s after the heal at the median and 15.6 s at worst; new registrations took 6.0 s
  instead of about 1.5. Two gaps of 2 s between checkpoints followed the heal, and the first checkpoint after it took 7.8 s to
  the slowest relay. The registry's thread used under 4% of a core in the one sample that shows it, so the wait seems to be in
  the relays' event loops, which also rebuild 36,400 links and replay subscriptions. No window limits that work. That guess
  was [mostly wrong](registry-overload.md).
- **The checker first reported 51 offenders of `botnet` as removed 100 s late.** It had timed them from a first turn whose
  shares were refused as overload, unopened; their second turn came 100 s later. With that corrected, the same history gives
  13.8 s at worst.
- Five times the peak was run only on nine relays (`five-times-peak.toml`): all accepted within 3.4 s. The run of 80 relays that
  had collapsed was not repeated.
- Open-epoch backfill and link-time optimization came after these runs.

## With cells and an entry store

[The documentation](../docs/performance.md) has the last run of each workload. These came before them, on 80 relays:

| Run | Result | Cause |
|---|---|---|
| `single-faults`, `3fe62c3` | **17 registrations took up to 22 s** while eu-west was down. | A session made all 16 of its connection attempts in its own region, which no small network shows. Fixed in `e8cb440`: 3.8 s. |
| `partition`, `e8cb440`, phones on 5 machines | **22 registrations took up to 15.6 s** after the heal. | The phones' machines, which each had 30,000 pending messages, lagged by up to 2.2 s. Every relay accepted each root within 0.7 s. With the phones on 30 machines, and a build that also had the failover budget and the second coordinator, the slowest took 3.3 s. |
| `ramp`, `3fe62c3`, MTU 1,500 | **Collapsed, with 59 late registrations.** | [Saturated links](message-path.md#beyond-the-peak) |
| `botnet` | Delivery p99 440 ms, as without bots | |

At full size the bots raised the p99 by 42%. That run had up to four relays on a machine where `peak` had three, and we did not
separate the machines' share from the relays'. Two of the 3.6 million acceptances of `peak` took over 2 s, one of them 31 s,
though no delivery took over 1.1 s. They were not traced.

In `crashes` the slow seconds are 69 to 76, when a tenth of the relays die. The slowest deliveries took 36 s, which suggests that they
came only after their epoch's seal, and one acceptance took 72 s. The same workload on 80 relays had a p99 of 447 ms, at an earlier commit.

## Full size with real delays

`e70ed04` ran on 189 machines in eight sites, with the round trips applied to the packets.
[The documentation](earlier-figures.md#full-size) has the results. The earlier runs had simulated delays and older processors,
so only part of each difference is the code's.

| | `07edcdd` | `e70ed04` |
|---|---|---|
| `peak`: delivery p99, and CPU time per message | 439 ms, 4.3 ms | 455 ms, 3.2 ms |
| `botnet`: delivery p99 | 625 ms, four relays a machine | 490 ms, three relays a machine |
| `crashes`: delivery p99, and the worst second's | 1,000 ms, 33 s | 502 ms, 0.92 s |

The guess above, that deliveries waited for the epoch's end, was wrong. A broadcast's sender that the workload takes offline for
30 s is enough to set a second's p99. With a twentieth of the load, 400 relays of the old code had a worst second of 0.9 s.
[Another entry](slowest-messages.md) has the causes that we found.

**The machines were a limit.** `/proc/stat`, sampled every 5 s, showed about 50% steal time on the worst relay machine throughout,
and 74% on a phone machine during the peak's only slow seconds, 134 to 144, when the generator lagged by up to 1.35 s. We ranked
the machines by steal time beforehand and gave the relays the best of each site. That did not remove it.

In `partition`, 31% of the deliveries within the cut-off zone took under 2 s. Its senders use their whole quota, of which a
cut-off Europe keeps about 40%. The backlog after the heal takes 19 s, in which the busiest phone machines reach 90% and lag by up to
1.9 s, so the relays' share of that time is not known. The repeat on 80 relays with twice the phones was not made.

| Also at `e70ed04` | Result |
|---|---|
| Real power loss on 20 relays: all four machines twice, then one | All 178,817 messages accepted and delivered once, each on seven disks |
| `liar`, `clock-skew` and `tampering` on 20 relays, with real delays | All accepted, no violation |
| `soak` | Level disks and memory, no gap in the acceptance |
| Deterministic simulation: 10,080 plain seeds, 2,100 with `--tamper` and 2,100 with `--replicas` | All passed, but one printed a panic |
| The voting model in groups of 7 and 8, at `c1818cb` | 21 and 84 million states, no violation |

The panic was a defect: a follower that reported the largest log index ended the leader's replication to it. Tokio caught the
panic, so the seed passed. `b11aafe` bounds every index that a replica receives, and makes any panic fail the simulation; 1,500
`--replicas` seeds then passed.

`starved-botnet` had a delivery p99 of 69 s without IFMA, against 1.3 s at `07edcdd` with it. No control was run on one machine, so a
regression is not ruled out. With IFMA, `saturation` cost 1.13 ms per message at `f1f8b4d` and 0.98 ms at `5e3e345`.

### The incomplete ramp

`ramp.toml` ran once at full size. Four of its 55 phone machines never started, because the power loss test had ended their
launchers, one failed for a reason that was not kept, and the histories of twelve more were not collected. About 91% of the load
was offered. **No promise can be judged:** the checker takes the missing senders' messages for invalid, and the missing subscribers
for waiting. Between the other 38 machines:

| Share of the nominal load | Delivery p99 | Deferred | Busiest relay's share of a core |
|---|---|---|---|
| 91% of the peak | 478 ms | 0 | 34% |
| 91% of 2.5 times the peak | 543 ms | 0 | 52% |
| 91% of 5 times the peak | 48 s | 47% | 96% |

In the last phase they had 65% of their offered rate accepted, and every message in the end. The slowest registration took 8.4 s. The overload
began within 3 s of the step, so it did not need an epoch's start, as it had on 80 relays. It was not profiled.
