# One in-memory harness

## Problem

Five drivers ran the relay's state machine, each with a schedule of its own. Only one honored `poll_timeout`, and none had the
event loop's wake interval, so none formed the batches and packets that decide a message's cost. The client's tests had a
scripted relay, which had to be taught each new frame.

## Options

| Option | Verdict |
|---|---|
| A crate with everything | The relay's unit tests could not use it without a second copy of the relay's types. |
| Everything in the relay, with the client as an optional dependency | Every edit of the client would rebuild the relay. |
| Hosts and connections in the relay, phones and the registry's model in `selkie-harness` | **Chosen.** The relay's tests passed with their assertions unchanged. |

## The client's tests

Real relays cannot serve all of them: one keeps a phone online for six hours among 400 relays, and 200 relays took a minute for
eleven simulated ones. So the lies became a filter, with real relays or an honest stand-in behind it. The 90 tests then took 225 s
of CPU time. With a tick a second 15 failed, nearly all because acceptance waits for ticks, so the relays now tick normally
after a publish. Three tests stay on the stand-in because they assert an acceptance after one round trip, or a completion 5 s after
the seal, where a real fanout takes 5 to 8. The move found no defect in the client. The filter still answers tree requests.

The last tests then moved too, and the stand-in is gone. An idle relay costs about 0.3 ms per simulated second, without a hot spot, so
only fewer relay-seconds help. Unchanged, the test with 100 epochs among 200 relays had not ended after eight minutes.

| Tests | How they run on real relays |
|---|---|
| A day or a week offline | The relays start after the gap, on disks with imported epochs. 400 of them gave the stand-in's figures: 203 reads, 2.7 MB, 0.65 s. |
| An idle phone | Timers expire every 4 s, among 9 to 30 relays in place of 400. An ignored test has 120. |
| The draw of fanouts | Restarts of the phone in place of 100 epochs |
| The number of proxies; a paused proxy | 120 and 60 relays in place of 400. The filter pauses the proxy that gets the message. |
| One round trip for a prepared send | The request must reach its coordinator after one one-way delay, and be the only one. |
| Completion | 11 s after the freeze, in place of 7 to 11 |

This found one delay: the proxy held a fanout's completion until the next routine probe, so a withheld message came up to 12 s after
the freeze. A test with a limit of 10 s had passed by its seed. The phone now probes once the completion is due.

## What a message costs

`message_cost` runs real clients, on threads that exchange packets every 10 ms, the shortest latency. It measures the thread CPU
time of the roles, signatures included, and prices the rest.

| Unit | µs | Source |
|---|---|---|
| A packet, at each relay | 13.5 | Half of `selkie-transport`'s 27 |
| A kilobyte, at each relay | 3 | A guess from [the profile](cost.md#what-remains) |
| A wake-up of the event loop or a worker | 40 | A guess |
| An fsync | 270 | [Measured](cost.md#what-failed-or-was-not-built) |
| A batch of n proofs | 330 + 90 n | A fit of [the verifier's best times](verifier.md) |

It leaves out Raft, TLS handshakes and the tree data of a large membership. `--short` adds the increase during 3 s of load to an
epoch without messages, so it also leaves out what the seal costs for each message. The first two choices of those seconds were
wrong: they held the fanouts' first registrations, and then the listings after the seal, which gave 3.90 ms at 400 relays.

One run each of `peak.toml` with `--short`, on a busy host, while the wake interval was 4 ms. The 80 relays have a fifth of the
traffic, and the 1,000 the same as the 400. Every message was accepted and delivered once.

| | 80 real relays, two runs | 80 | 400 | 1,000 |
|---|---|---|---|---|
| CPU time per message, ms | 4.36, 4.28 | 3.13 | 3.55 | 4.68 |
| Packets, wake-ups | | 27, 6.4 | 31, 6.5 | 40, 14.9 |
| KB, proofs | 30.5, 2.12 | 29.1, 2.09 | 31.2, 2.10 | 31.4, 2.09 |
| Delivery p50 / p99, ms | 294 / 443, 296 / 444 | 254 / 426 | 256 / 425 | 253 / 425 |
| Acceptance p50 / p99, ms | 513 / 741, 512 / 740 | 468 / 703 | 475 / 708 | 477 / 711 |
| Busiest relay, Mbit/s | 24.8, 27.9 | 23.4 | 40.1 | 39.1 |

No unit cost was fitted to the real runs, and 1.2 ms of theirs is unexplained. Those relays also ran the simulator's delays and audit.

1,000 relays cost **1.32 times** as much as 400, against a goal of 1.15. Of the 1.13 ms, wake-ups are 0.38, ticks 0.16, the stores'
fsyncs 0.11 and pings 0.07; most of the rest is frames that no longer share a packet. A relay wakes about 300 times a second and syncs
its store 10 times at either size. Cells bound the validators' work, but every relay is still a store, a fanout and a proxy. Longer
intervals, or fewer relays in those roles, would lower the ratio. Neither was run at this size.

## 1,000 relays

**All figures here are modelled,** from single runs of `cargo bench -p selkie-harness --bench message_cost --` with the given options. The host's load was 130 to 350 on 32 cores,
which inflates the measured part. The benchmark now has contacts, second devices, providers and declared capacities. It still lacks suspended phones, tokens, attachments,
attacks and the limits of a relay's class, and its registry suspends nobody.

### The ratio

The full peak on 1,000 relays did 7 of 105 simulated seconds in 85 s on an idle host, and was stopped. So this pair has a fifth of the relays, cells and traffic, with the relays of `33610011`:
`--scale 0.2 --short --relay-count 80`, and the same with `--relay-count 200 --max-cell-count 10`.

| Per message | 80 relays | 200 relays | Of the difference, ms |
|---|---|---|---|
| CPU time, ms; of that priced | 4.49; 2.62 | 5.73; 3.59 | 1.24 |
| Wake-ups | 11.4 | 24.7 | 0.71 |
| Stores' commits | 0.20 | 0.50 | 0.09 |
| Pings and pongs | 1.4 | 3.1 | 0.06 |
| Validators' commits | 1.41 | 1.63 | 0.06 |
| Packets | 41 | 50 | Most of the rest |
| Delivery p99, ms | 418 | 413 | |

The ratio is **1.28**, or 1.37 for the priced part, and the goal of 1.15 is missed. The last such pair gave [1.29](event-loop.md#the-distance-to-the-roofline). Without
`--max-cell-count` the larger network has 25 cells, and the ratio is 1.63: each cell commits and verifies in batches of its own. That is why the default stops at 50 cells.
With a quarter of the peak's phones, an idle machine later gave [1.33 for 400 and 1,000 relays](../docs/performance.md#the-peak).
In each run the slowest message took 38 to 39 s, which is until the next epoch. That is untraced.

**The largest cause is not removed.** A relay wakes 570 times a second among 80 and 490 times among 200, because almost each slot of 2 ms has a frame. The goal needs about
0.6 ms less, which is half of the larger network's wake-ups. Longer slots [cost latency](message-cost.md#not-kept-and-not-built), which counts first.

### What grows with the roster

`--workload workloads/evening.toml --scale 0.003 --relay-count 1000` has 3,300 phones and 90 messages/s, so nearly all its cost is fixed. The column for 30 relays is
`volunteers.toml` at 0.0005 with `--lose-provider`, which also has little traffic.

| For each relay and second | 30 relays | 1,000 relays |
|---|---|---|
| Wake-ups | 186 | 163 |
| Pings and pongs sent | 53 | 66 |
| Frames of the stores' listings, nearly all after a freeze | 35 | 45 |
| Registrations | 3.8 | 6.5 |
| Frames of the chain | 3.0 | 3.3 |
| Priced CPU time, ms | 16 | 11 |

So the frames of one relay hardly grow, and the network pays about 1% of a core for each further relay. The directory was constant, and these phones' absences were short, so
the run says nothing new about either's bytes.

Three scans of all peers do grow with the roster on each relay. They were 19% of that run's profile, by `perf`:

| Scan | Before | Change | After, in the run of `new-year.toml` below |
|---|---|---|---|
| The clock's update, twice a second | 10% | It looks up only the samples that can raise the time, and has the voters in one array. | 5% |
| The proxy's count of unreachable relays | 3% | It is repeated only after a change. | Under 2% |
| The load report's sample | 6% | None | 4% |

The unchanged row shows how roughly the two profiles compare. By calculation, all three are about 0.02 of the ratio at the peak.

### Through a provider's loss

With `--relay-count 1000 --lose-provider`, the largest provider falls silent in second 15 of the measured epoch. These runs have the relays of `1227398d` with the changed scans, and 2,200 phones.
Each message was accepted, and delivered exactly once to each connected subscriber. Without a fault, `evening.toml` had a p99 of 422 ms and a maximum of 747 ms.

| Workload and options | Messages/s | Deliveries | p50 / p99 / p99.9 / maximum, ms |
|---|---|---|---|
| `volunteers.toml`, `--scale 0.002` | 60 | 10,974 | 267 / 470 / 743 / 10,073 |
| `new-year.toml`, `--scale 0.002 --rate 200` | 200 | 40,827 | 295 / 932 / **25,162** / 35,398 |

New year's tail is untraced. Its phones send at the step's rate for 80 s, so the quota is a suspect. The run ended with 51 copies for second devices still due. Neither run loads a relay to more than 7%
of a core, so they show nothing about overload.
