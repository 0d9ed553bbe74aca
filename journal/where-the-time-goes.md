# Where the time goes at full size

## Questions for many machines

1. With reservations, the second hop and real delays, what is the p99 of the brief's peak on 400 relays, and which legs and machines make it?
   32 cores hold 20 relays, where most of a message's relays coincide.
2. Do cost and latency per relay stay flat as the evening grows? On 32 cores the phones starve the relays from a scale of 0.01 on.

## The peak on 400 relays, at `0825f25e`

One run of 180 s. 134 virtual machines of 8 vCPUs had three relays each, pinned to a vCPU, and 26 had the 60,000 phones. The world's round trips were
applied to the packets, at an MTU of 60,000. Clocks differed by up to 31 ms, which the legs are corrected for and the totals are not. All 3,561,673
messages were accepted, and no promise was violated. `trace_one_in = 64` and `scripts/time_breakdown.py` gave the legs.

The first attempt failed in its setup: each phone in na-west spent over 300 ms of CPU time in the search for further proxies, which tried all pairs
of 400 candidates. The search is bounded now. This run has that region's phones in the other seven.

| | Measured | Limit | How the limit is counted |
|---|---|---|---|
| Delivery p50 / p99, all phones | 347 ms / **28.8 s** | | |
| The same, without 7 starved phone machines | 331 / **830 ms** | 368 ms at p99 | Propagation alone, on the path that privacy and the quorum require |
| Relay CPU time per message | **5.2 ms** | 1.05 ms | Two proofs, two certificates, the packets and fsyncs of a message, at this load's batch sizes |
| Relay traffic per message | **39 KB** | 16 KB | 20.7 copies of the padded payload, with one signature each |

A message's phases, in ms. The wait is all but propagation.

| Phase | Propagation p50 / p99 | Wait p50 / p99 | A relay's mean wait: half / 90% / the last |
|---|---|---|---|
| To the second hop, and again to the coordinator | 10 / 115 | 2.9 / 50 | 4.3 / 9.3 / 126 |
| Coordinator: unsealing and the proof | | 7.7 / 22 | 10 / 11 / 14 |
| Votes: the attester's proof, its word to the others, their fsync | 65 / 230 | **36 / 192** | 44 / 58 / 194 |
| To a store | 53 / 130 | 3.2 / 52 | 4.7 / 10 / 46 |
| Entry store, until its push | | 0.3 / 7.6 | |
| To a fanout | 40 / 110 | 3.1 / 61 | 4.5 / 11 / 49 |
| To a proxy | 40 / 130 | 2.8 / 91 | 6.3 / 14 / 49 |
| Delivery p99 of a phone machine | | | 837 / 3,837 / 83,121 |

| A relay's time, in % | Mean | Half / 90% / the last |
|---|---|---|
| Computing, in user space | 18 | 18 / 27 / 33 |
| Sending and other system calls | 8 | 8 / 11 / 13 |
| Protocol thread waiting for its core, behind the relay's other threads and the tunnel | 5 | 5 / 8 / 14 |
| Protocol thread waiting for frames or its next slot | 75 | |
| Other threads in fsync: 165 a second, of 2.6 ms, at the median relay | 35 | 37 / 67 / 113 |

**The relays mostly wait, and the last ones are last because their machines are slower.** The hosts took 12% of the relay machines' CPU time on
average, and 41% at worst:

| Time stolen from a link's worse end | Relays | Wait on the link, p50 / p99, ms |
|---|---|---|
| Under 6% | 92 | 2.0 / 16 |
| 6 to 12% | 158 | 2.4 / 26 |
| 12 to 25% | 126 | 3.3 / 59 |
| Over 25% | 24 | 6.8 / 159 |

Two phone machines lost 36 and 51%, ran out of CPU time, and made the p99 of 28.8 s. The phones took 89 cores, nearly as much as the relays' 102.
Work is uneven too: a relay in a hub region uses 30 to 35% of its core, and one in Oceania 13%.

What follows from the table:

- The votes have 36 of a typical message's 59 ms of waiting, and 28 to 32 even for the fastest tenth in the two large hubs. That part is coordination.
- A message passes ten relays in sequence, so the p99 is nearly that of the worst tenth of the machines. Only avoiding or hedging those helps.
- Phone machines need twice the cores, and the report must name a starved one. It does now.

## The evening on 20 relays, at `0825f25e`

`evening.toml --scale 0.02` with simulated delays, on seven relay machines and four phone machines. One run. All 106,735 messages were accepted and no
promise was violated. The hosts took over a third of two relay machines' time.

| Delivery p50 / p99 | Push p99 | Woken p95 | Catch-up p99 | Relay CPU time | Traffic, median relay | Largest relay |
|---|---|---|---|---|---|---|
| 467 ms / **3.4 s** | **4.3 s** | **4.0 s** | **2.1 s** | 0.36 cores, 12 ms per message | 10 Mbit/s | 275 MB |

Seconds 10 to 29 had 2,100 refusals and a p99 of up to 8 s, while one machine lost 60% of its time. Most other seconds had a p99 of 600 to 900 ms.

## Volunteers and new year on 30 relays, at `04e35cc9`

Both at a scale of 0.03 with simulated delays, on ten relay machines and seven or nine phone machines. One run each, without attachments.

| | Accepted | Delivery p99 | Violations | Starved phone processes |
|---|---|---|---|---|
| `volunteers.toml` | All 160,191 | About 600 ms in most seconds. After the owner's wipe, over 1 s for 4 s. After the provider's, **up to 52 s, and over 1 s for 38 s** | None | 9 of 21 |
| `new-year.toml` | All 299,292 | 2.6 s before the step to 3,000/s, and **77 s** during it, with 42% deferred | One of 1,085,850 deliveries was still awaited | 18 of 27 |

The awaited delivery was to a suspended phone, which the gateway had pushed 1.0 and 1.2 s after the send. [It is traced now](simulated-sleepers.md#suspended-phones). The simulator drops 2% of the pushes, and
does not let a phone return whose later push was handled completely. New year's figures say little about the relays, because the phones had too few cores.

The provider's loss was repeated at `8d568b1b` without suspended phones, so that no process was starved, and with a profile of 8 s before and after it.
The p50 stayed over 3 s for 9 s, and the p99 over 1 s for 27 s. One delivery was still awaited after a drain of 25 s.

| All relays together | Before | After |
|---|---|---|
| Profile samples | 13,177 | 31,605 |
| Stores register prefixes, mostly checking inboxes' signatures one by one | 8 | 4,492 |
| Fanouts' flushes and capacity | 135 | 4,822 |
| Phones' reads | 38 | 548 |
| Accepted connections, and those shed | 992, 0 | 76,041, 43,836 |
| Refusals for overload | 0 | 46,696 |

Our first guess, from a local profile, was the reads. Here the relays are busy, with work that the loss causes and that competes with the texts.

## Saturation on eight relays, at `8d568b1b`

`saturation.toml`'s mix without delays, with 12,000 phones, in steps of 15 s. Each relay had one vCPU of its own machine, with IFMA; one machine lost 41% of its time.

| Offered per second | Accepted per second | Deferred | Delivery p99 | CPU time and traffic per message |
|---|---|---|---|---|
| 1,500 | 1,475 | 0 | 268 ms | 2.35 ms, 27.8 KB |
| 2,400 | 2,392 | 3.5% | 957 ms | 2.01 ms, 27.9 KB |
| 3,300 | 3,251 | 5.5% | 1.7 s | 1.74 ms, 29.1 KB |
| 4,500 | 4,100 | 27% | 7.0 s | 1.59 ms, 27.8 KB |

The same with four cores and 30,000 phones failed three times in its setup. Twice the generator ran out of file descriptors: all phones dialed at once, the relays shed them,
and each shed phone makes up to 48 overlapping dials. The simulator now limits how many connect at a time. With staggered starts they did not connect within 60 s, which is untraced.

## The peak on 400 relays again, at `1a051f88`

The same method, on other machines, with 51 for the phones and all eight regions. This commit has batched reservations, aggregated signatures and early vote requests.
All 3,571,443 messages were accepted, and no promise was violated.

| | `0825f25e` | `1a051f88` | Limit |
|---|---|---|---|
| Delivery p50 / p99 / p99.9, without starved phone machines | 331 / 830 / 3,005 ms | 381 / **1,976** / 18,238 ms | 368 ms at p99 |
| The best second's p99 | | 601 ms | |
| Deferred messages | 0.4% | **1.2%** | 0 |
| Relay CPU time and traffic per message | 5.2 ms, 39 KB | 5.6 ms, 36 KB | 1.05 ms, 16 KB |
| Wait on a link, p50 / p99, ms | 3 / 33 to 91 | 5 to 6 / 61 to 107 | 0 |
| Wait for the proof and for the votes, p50, ms | 7.7 + 36 | 0.9 + 56 | |
| A relay's mean wait for votes: half / 90% / the last, ms | 44 / 58 / 194 | 67 / 109 / 379 | |
| User space / kernel / queued for the core / waiting, % | 18 / 8 / 5 / 75 | 20 / 8 / 7 / 72 | |
| Fsyncs of the median relay | 165 a second, of 2.6 ms | 108 a second, of 3.6 ms | |
| Relays whose machine lost over 25% of its time | 24 | 87 | |
| Wait on a link between machines that lost under 6%, p50 / p99, ms | 2.0 / 16 | 2.2 / 15 | |

The second run is worse, and so were its machines: the ten slowest relays were all in the hub na-east, on machines that lost 32 to 55%. Two runs on different machines cannot
separate that from the code. The third question for many machines is therefore whether the newer code is slower when both share the same machines at the same time.

Both ran at once at a scale of 0.2 for 120 s, with simulated delays, on the same 27 relay machines and 16 phone machines. The relays' machines lost 19% of their time. It is one run.

| | `0825f25e` | `e3d82513` |
|---|---|---|
| Wait for the proof and for the votes, p50; the votes' p99, ms | 8.5 + 53; 277 | 3.3 + 53; 280 |
| Relay CPU time and traffic per message | 5.8 ms, 37 KB | 5.5 ms, 32 KB |
| Deferred, of 478,252 | 3,703 | **5,319** |
| Starved phone processes, of 16 | 10 | 2 |
| Delivery p50 / p99 without those, ms | 369 / 984 | 369 / **1,680** |

The legs are equal, so the machines made the longer waits. The two p99s are of different sets of machines, and do not rule out a longer tail, to which the deferrals point.
[A later entry](noisy-machines.md) traces those to coordinators that took their own stalls for a queue.

**What stands in the way:** relays are idle for 70% of the time, and yet defer 1% of the messages. The p99 follows the slowest machines of the hubs, and no leg avoids a machine that is only intermittently slow.

## The provider's loss again, at `1a051f88`

The run without suspended phones, with the loss in the same second of the epoch, on other machines, which had no AVX-512. The p99 was over 1 s for 4 s instead of 27, and at most
1.6 s instead of 39. 26 messages were deferred instead of 7,905, and no promise was violated. It is one run. The phones' part of that commit was [reverted for a while](recovery-work.md#reverted-and-applied-again).

## Further questions for many machines

4. Which refusals make the deferrals of idle relays? One machine has no noisy neighbors, so it has none. 80 relays with a build that logs each refusal answer that.
5. Do `crashes`, `botnet` and `partition` keep their promises and their p99 with reservations? 32 cores hold 20 relays, of which a tenth is two, and the bots take the relays' cores.
6. Does `volunteers.toml --scale 0.03` meet its goals? Its 33,000 phones need over 50 cores.

Question 2 got a second attempt at `026d6147`, and the full peak was repeated at `f62bffe8`. [The manual](../docs/performance.md) has the figures of that commit.

| Question | Answer |
|---|---|
| 2 | Not flat: 0.36 cores per relay among 20, and 0.58 among 100. That is one sample of 20 s, with three and four relays per machine. Phone processes on at least four of the larger run's 41 machines missed the start, so it has no history. The cause of the growth is untraced. |
| 4 | [Coordinators on the machines that stall](noisy-machines.md), and the phones' and second hops' reactions to their refusals |
| 5 | The promises hold. The first runs had p99s of 29 and 50 s, because of [the phones' search for proxies](proxy-search.md). |
| 6 | The limits hold, and the p99 is 833 ms instead of 700. |

`new-year.toml --scale 0.03` at `026d6147` violated a promise once in a million deliveries: a sleeping phone was never woken for one text. [The fix](push-tokens.md) is in `f62bffe8`, whose one run had no violation.
That run's p99 was 27 s, against 11 s before it on other machines. The hosts differ too much between two runs to tell whether the code is slower.

Two attempts failed in their setup. The suspended phones' homes must be on tmpfs, and 300 s must be left for preparing them.

## The peak on 400 relays, at `f62bffe8`

The legs are of seconds 20 to 80.

| | `1a051f88` | `f62bffe8` | Limit |
|---|---|---|---|
| Delivery p50 / p99 / p99.9 without starved phone machines, ms | 381 / 1,976 / 18,238 | 315 / 687 / 7,472 | 368 at p99 |
| Deferred messages | 1.2% | 0.03% | 0 |
| Relay CPU time and traffic per message | 5.6 ms, 36 KB | 4.9 ms, 35 KB | 1.05 ms, 16 KB |
| Wait on a link, p50 / p99, ms | 5 to 6 / 61 to 107 | 3 / 34 to 75 | 0 |
| Wait for the votes, p50 / p99, ms | 56 / | 39 / 187 | |
| User space / kernel / queued for the core, % | 20 / 8 / 7 | 18 / 7 / 5 | |
| Share of the relay machines' time that the hosts took | 16% | 12% | |

The machines were quieter, so only a part of the gain is the code's. `0825f25e` had the same 12%, a p99 of 830 ms and 0.4% deferred.

**What stands in the way:**

- Propagation takes 368 ms of the goal's 420 at p99, and the wait for votes 39 ms at the median. The model has 446 ms without any stall.
- A message passes ten relays, and nothing avoids a proxy, second hop or fanout that stalls.
- The slowest messages wait for the next epoch, even on an idle machine. In the model they lack an id that their phone has given up. Release 0.3.0 had no such tail.
- A saturated relay takes 16% more CPU time per message than in 0.3.0, where the goal was half. Reserving every id is the likely cause, but no profile compares the two.
