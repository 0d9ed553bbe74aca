# Earlier figures

This was the manual's page on performance until the runs of `f62bffe8` replaced it. It has the figures against their goals; a bold one misses its goal. Each is from one run of `e70ed04`, unless it lists several
or names another commit. No run that could be checked violated a promise. These runs had no second hop and used nearby fanouts.

Each relay is a process pinned to one vCPU. Relays verify every proof in full, but all phones except at most eight make theirs
with the setup trapdoor. Latency runs from a message's scheduled send to its delivery, under the round trips of
`workloads/world-rtt.csv`. It leaves out the proof, which a phone prepares while its user types. It includes the 30 s for which
the workloads take some senders offline. Only [the evening](#the-evening) and the sections that name reservations include them.

```sh
selkie-sim run workloads/peak.toml --hosts hosts.txt --machine $I --relay-machines 134 --start-time $START --output-directory out
selkie-sim merge out/*.history --report report.json
```

Other figures stand with their subject: [proofs](../docs/proofs.md#speed), [phones](../docs/client.md#figures) and
[privacy](../docs/privacy.md#residual-leaks).

## Full size

400 relays, 2 million members, 60,000 phones, 50 joins and withdrawals per second, and 20,000 messages/s for 180 s. The round
trips were applied to the packets, at an MTU of 1,500. Three relays shared a machine of 8 vCPUs with AVX-512 IFMA. The phones
had 28 machines, or 55 in the partition. The 200,000 bots had 27, and made 440,000 attempts per second. The worst machines lost
over half of their CPU time to their hosts.

| | `peak` | `botnet` | `crashes` | `partition` | Goal |
|---|---|---|---|---|---|
| Accepted and delivered once | All 3,574,353 | All 3,574,365 | All 3,575,123 | All 3,177,994 | 99.9% |
| Delivery p50, ms | 297 | 318 | 302 | 364 | |
| Delivery p99 | **455 ms** | 490 ms | 502 ms | 83 s, in a cut of 75 s | 450 ms; 1.15 times the peak's; 650 ms |
| The worst second's p99, s | 2.1 | 0.74 | 0.92 | 106 | |
| Acceptance p99, s | 0.78 | 0.81 | 0.82 | 103 | |
| Slowest registration, until every relay accepts it, s | 2.7 | 2.9 | 3.3 | **7.0** | 10; 5 in the partition |
| From the request to register to the first acceptance, p99, s | 2.8 | 2.6 | 2.9 | 78 | 5 under the botnet |
| Slowest blocking of an offender at every relay, s | | 2.3 | 2.3 | 9.1 | 30; 15 in the partition |
| Relay CPU time per message, ms | 3.2 | 5.9 | 3.6 | 4.5 | |
| KB per message | **33** | 34 | 34 | 41 | 32 at the peak |
| Busiest relay's share of a core | 33% | 52% | 36% | 38% | |
| Median / busiest relay, Mbit/s | 14 / 29 | 14 / 31 | 13 / 30 | 16 / 31 | 15 / 40 at the peak |
| Largest relay / replica, MB | 123 / 226 | 153 / 250 | 156 / 257 | 159 / 286 | 256 / 1,000 |

The peak's ten slow seconds coincide with a phone machine's loss of 74% of its CPU time. Most other seconds have a p99 near 440 ms.

After the partition's heal, new messages' p99 falls below 600 ms in **19 s**, and is usual again after 40 s; the goal is 10 s.
Senders had the quota for 68% of the messages scheduled 10 s or more after the heal.

### With reservations

`peak.toml` ran twice with the second hop and every id reserved, on 160 and 185 such machines at an MTU of 60,000. Every message was accepted, and no promise was violated.
The latencies leave out the phone machines that were starved of CPU time, seven and three. [The journal](where-the-time-goes.md) shows where the time goes.

| Commit | Relay machines' CPU time lost to their hosts | Delivery p50 | p99; the goal is 420 ms | CPU time per message | KB per message; the goal is 27 |
|---|---|---|---|---|---|
| `0825f25e` | 12% | 331 ms | **830 ms** | 5.2 ms | **39** |
| `1a051f88` | 16% | 381 ms | **1,976 ms** | 5.6 ms | **36** |

## Cost and load

`ramp.toml --scale 0.2` at `0fb082c`: 80 relays under the same conditions, on older processors.

| Load | Delivery p99 | CPU per message, ms | KB per message | Goal |
|---|---|---|---|---|
| The peak | **439 ms** | **3.6** | 31 | 420 ms, 3.0 ms, 32 KB |
| 2.5 times the peak | **502 ms** | 2.2 | 30 | 500 ms |
| 5 times the peak | **12.5 s, with 11% deferred** | 2.1 | **34** | 600 ms, 0.1% deferred, 32 KB |

Five times the peak is the edge of the capacity: the p99 stays near 570 ms for 20 s, with the busiest relay at 84% of its core,
until an epoch starts. 400 relays are **overloaded at about 91,000 messages/s**, where the goal is 100,000 with a p99 under 1 s.
[That run](scale.md#the-incomplete-ramp) is incomplete, and its promises could not be checked.

The roofline at the peak is 1.8 ms. Wake-ups, fsyncs and nearly empty packets make most of the difference, and longer batches
would trade latency for it; [the journal](event-loop.md) has the profile. They also make the same traffic cost
**1.33 times** as much on 1,000 relays as on 400, in `cargo bench -p selkie-harness --bench message_cost`; the goal is 1.15.

Without IFMA, on one idle machine of 32 vCPUs, `peak.toml --scale 0.05` ran for 20 s with each commit in turn:

| 20 relays | Delivery p99, ms | CPU per message, ms |
|---|---|---|
| The baseline, `0668986` | 1,077, 723, 541 | 17.3, 17.5, 17.4 |
| Release 0.1.0, `6a3a3ed` | 491, 498, 492 | 11.8, 13.1, 12.0 |
| `e70ed04` | 522, 503, 543 | 5.0, 4.0, 4.0 |

## Receiving

A real phone with an inbox and 15 groups, which misses 108 texts a day, ran in virtual time against a model of 1,000 relays with a constant directory.
Further contacts cost nothing. Bytes include TLS but not TCP. Times leave out the phone's CPU time, which is that of one server core:
`cargo test --release -p selkie-client --test core costs:: -- --include-ignored --nocapture --test-threads 1`.

| | Bytes | Goal | Until caught up | CPU time |
|---|---|---|---|---|
| An idle hour | 56 KB | 75 KB | | 0.1 s |
| A return after 15 minutes | 62 KB | 90 KB | 0.6 s, at most 1.0 s of 30 | 0.04 s |
| After 8 hours | 481 KB | 600 KB | 1.4 s, at most 1.7 s of 30 | 0.3 s |
| After 7 days | 8.7 MB | 10 MB | 9.7 s | 4 s |

With 1.1 million phones among 1,000 relays, the fanout, witness and store of a busy relay take 0.13 to 0.17 cores and 78 MB. That leaves out sockets, the proxy and
proofs, and a test plays the other relays: `cargo test --release -p selkie-relay --lib many_phones -- --ignored --nocapture`.

A whole relay among five, with 1,100 phones, five returns a second and hardly any messages, takes 0.1 cores and 90 MB: `selkie-sim run workloads/many-phones.toml`.
Among 1,000 relays with 140 suspensions a day, the directory's changes add 0.8 KB to a return after an hour, 6 KB after 8 hours and 77 KB after a week:
`cargo test -p selkie-registry --lib directory_of_1000 -- --ignored --nocapture`.

## The evening

`evening.toml --scale 0.009` gives nine real one-core relays 1,100 phones each, and has a real gateway. One run of 70 s at `89f22c2e`, on an idle machine of 32 cores,
violated no promise. It left 1.2% of the schedule without quota.

| | Result | Goal |
|---|---|---|
| Delivery p99 between connected phones | **615 ms** | 500 ms |
| Until the gateway emits the push, p99 | 782 ms | 1 s |
| Until the woken phone has the message, p95 | 2.0 s | 3 s |
| A wake-up's bytes, p50 and p99 | 2.7 and 15 KB | 20 KB |
| Catch-up p99 | 1.8 s | 2 s |
| Mean cores, largest memory and median traffic of a relay | 0.35, 161 MB, 11 Mbit/s | 0.5, 300 MB, 15 Mbit/s |
| CPU time of all relays | **220 s** | Half that of `f956d76` |

`f956d76` took 234, 209 and 147 s for the same chats as channels, without suspended phones, long absences or second devices. Its p99 was 1,612, 1,669 and 842 ms.

## Reservations

Every message [reserves its id](../docs/architecture.md#reservations). These figures are from five seeds of a simulation with 80 relays and 100 phones, in virtual time:
`FAILOVER_SEEDS=1-5 cargo test -p selkie-dst --test failover reservation_costs -- --nocapture`.

| Message | Delivery p99, ms | Bytes that its reservation adds |
|---|---|---|
| Prepared | 417 to 444 | 9.8 to 9.9% |
| Not prepared, with a proof of 10 to 200 ms | 902 to 948 | 9.6 to 9.7% |

`cargo bench -p selkie-harness --bench message_cost` simulates the peak with prepared messages, and with priced CPU time. These are single runs.
Add `--trace-file FILE`, and `scripts/message_hops.py FILE` attributes the tail. `--stolen-share 0.17` stalls the machines as busy hosts do.

| Options | Relays | Delivery p50, ms | p99, ms | Slowest, s |
|---|---|---|---|---|
| `--scale 1 --short`: 5 s of load, in 40 GB of memory | 400 | 280 | 418; the goal is 420 | 0.9 |
| None: a whole epoch | 20 | 336 | 571 | 1.5 |

`selkie-sim run workloads/peak.toml --scale 0.05` gives 20 real relays the peak's load each. The two commits ran in turn for 90 s each, on an idle machine of 32 cores.
A relay with spare CPU time uses it for smaller batches, so this cost says little about its capacity.

| Commit | Delivery p50, ms | p99, ms; the goal is 480 | Slowest, s | Not offered | CPU per message, ms | KB per message |
|---|---|---|---|---|---|---|
| `f956d76`, which reserves few ids | 508, 504, 501 | 1,215, 1,249, 1,319 | 2.1, 2.3, 2.3 | None | 4.5, 4.4, 4.2 | 32 |
| `a77f1c16` | 377, 364, 377 | **600, 605, 617** | 2.0, 1.8, 2.0 | **1.0 to 1.2%** | **6.6, 6.6, 6.6** | **33** |

The share that is not offered depends on where in an epoch a run starts: the schedule alone leaves up to 1.3% without quota.

## Faults

20 relays (`--scale 0.05`) and their phones on 14 vCPUs of a shared machine, at `b11aafe`, with simulated round trips. The p99
without a fault is 542 ms there. [The journal](slowest-messages.md) has the known causes of the misses.

| Workload | Fault | Result | Goal |
|---|---|---|---|
| `single-faults` | A tenth of the relays pause | Worst second's p99 1.4 s | 1.5 s |
| | A tenth reach only their phones | **1.9 s** | 1.5 s |
| | The largest region crashes | **2.2 s** | 1.5 s |
| | Every relay restarts | 6.9 s, and **35 s** for the run's slowest delivery | 8 s for the slowest |
| `peak`, for 40 s | 1% of the packets are lost, in the simulator's model | **1.37 times** the p99 | 1.25 |
| `busy-channel` | One channel exceeds its limit | 1.01 times the others' p99 | 1.1 |
| `zone-cuts` | A continent is cut off | 86% of the deliveries within it take under 2 s | 75% |
| `partition`, with twice the phones | Europe is cut off for 75 s | Registration takes at most 2.5 s. The p99 is usual **15 s** after the heal. | 5 s; 10 s |
| `botnet`, for 60 s | All bots aim at one region, which has the European cell's coordinators | Delivery p99 537 ms | |

A wiped relay repairs at 84 Mbit/s, and the texts' p99 stays the same. That is nine relays on four vCPUs, at 100 messages/s. When a provider of seven among 20 relays is lost at
40 messages/s, nothing accepted is lost, but the p99 **misses its goal** of 1 s within 10 s: up to half of the next 30 seconds have 1 to 2.3 s. [The journal](repair-speed.md) has these runs.

## Overload

These ran on one idle machine of 32 vCPUs, of a kind without IFMA.

| Workload | Result |
|---|---|
| `overload.toml --scale 0.4`: nine relays on three cores get 2,850 messages/s | They accept 1,110 per second, defer the rest within 1.9 s at p99, and accept all in the end. |
| `saturation.toml --drain-s 0` | **301** accepted messages per relay CPU second, against a goal of 1,200 |
| `starved-botnet.toml --drain-s 40`: 20 flooded relays with 0.4 cores each | They accept 416 of 1,024 messages per second, and all in the end, with a delivery p99 of 69 s. Registration takes at most 7.1 s. |
| `starved-partition.toml --drain-s 25`: the same relays through a partition | 96% are accepted when the run ends. Registration takes at most 8.0 s, and blocking 7.8 s. |
