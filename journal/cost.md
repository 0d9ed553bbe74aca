# CPU cost per message

The goals were 1,200 accepted messages/s per relay core at saturation, and half a core for the busiest relay at peak.
The first is missed: with AVX-512 IFMA a relay core carries 610 to 650 messages/s. [The last
section](#what-remains) has the profile. The sections before [the roles' work](#the-roles-work) describe release 0.1.0,
whose relay core carried about 240.

Unless stated otherwise, runs used 16 vCPUs of a shared AMD EPYC (Zen 4, AVX-512 IFMA) whose other 16 were fully loaded:
8 relays on one core each, the generator on the other 8, simulated proofs and no latency. Each ran once, for under
30 s, so differences of 10% mean nothing. Runs that short also end before phones settle on an epoch root, so most
sends include a tree request, which a long run needs once an epoch.

## Roofline

1,200 messages/s leaves 833 µs for a message.

| Work for one message | Bound, µs | Source |
|---|---|---|
| Five verifications in batches of 64 | 370 by instruction count, 500 at the best measured speed | [verifier](verifier.md) |
| One X25519 agreement and public key | about 60 | 47 measured for the agreement |
| Batch signatures, 60 Merkle paths, 40 frames, seven appends | about 200 | estimate |
| Total | 630 to 760, or 1,300 to 1,600 messages/s | |

The goal therefore needs batches of 64 and undisturbed cores. On this machine's loaded cores the verifier benchmark takes
165 to 198 µs a proof at that size, which alone is the whole budget.

## Changes

The load rose in steps to 1,500 messages/s, with 3,000 phones. CPU is from 8 s of the last step.

| Build | Relay cores | Acceptance p50, ms | Delivery p99, ms | Generator cores |
|---|---|---|---|---|
| With the IFMA verifier | 7.6 | 46 to 82 | 416 | 3.5 |
| AWS-LC X25519, mimalloc, SQLite settings | 7.6 | 34 to 49 | 90 | 2.8 |
| AWS-LC signing, dalek's AVX-512 backend, common ids, and unrelated commits | 7.6 | 24 to 34 | 70 | 3.0 |
| Pacing | 6.2 | 26 to 30 | 83 | 3.1 |

The first three rows use the same CPU time because batches that start at once absorb every saving: they shrink until the
core is full again. Those savings show as latency. Only pacing was measured alone in a whole run. For the others there
are microbenchmarks, or shares of profiles that were taken at different loads.

| Change | Its own effect |
|---|---|
| X25519 from AWS-LC, behind the `hpke` crate's `Kem` trait | 118 to 47 µs an agreement |
| Ed25519 signing from AWS-LC | 38 to 16 µs |
| dalek's AVX-512 backend, a `cfg` with run-time selection | 57 to 27 µs a verification |
| mimalloc | Relay: 5.2% to 3.7% of the profile. Generator: 6.6% to 6.1%. Relay memory 54 to 62 MB |
| SQLite: stable query plans, no memory statistics | Generator: kernel 15.6% to 8.4% of the profile. SQLite's own share did not fall |
| The generator skips expired timers | Its p99 lag at 3,000/s went from 10.8 s to 2.2 s, though one run without the change had 1.1 s |
| A large channel remembers the ids that all its subscribers have | The scan went from 7% to 2.4% of a relay's profile in overload |
| Pacing proof and write batches | 18% less relay CPU time at 1,500/s, where the interval is 6 ms. At 3,000/s offered it kept about 1,900/s; without it acceptance reached 3,000/s for a second, then fell to almost none within 10 s |

## What failed

- **Pacing the whole driver.** The first version slept for up to 20 ms between bursts of events. A message then waited
  about six intervals, pings saw the sleeps as distance and switched on the direct vote route, and phones hedged. At
  3,000/s offered, acceptance fell to zero within 15 s, with 18 verifications for each accepted message. It was never
  committed. The kept version delays only the start of batches, and frames flow as before.
- **Precomputed tables for each signer** were to replace Ed25519 batch verification, which needs a cofactored rule
  everywhere. A point addition through dalek's public API takes 0.4 µs, so about a hundred of them lose to its AVX-512
  backend. Neither was built.
- **The guess that batches would grow until the roofline is near.** At 3,000/s offered, acceptance reached 2,400/s, took
  longer than a phone's hedge delay (the path plus 150 ms), and fell to about 1,900/s with a median of 5 s. Each hedge
  goes to another coordinator and repeats all the work: the run had 6.4 verifications a message instead of 5. Every
  message was accepted in the end, but registrations missed their 10 s. At 5,000/s, half were still pending at the end.

## The profile of 0.1.0

| Profile of the relays | Overload, 3,000/s offered | Peak's rate on 9 relays, world latency |
|---|---|---|
| Groth16 | 34% | 28% |
| Kernel | 13% | 35% |
| Curve25519 | 6% | 10% |
| BLAKE3 | 6% | 1% |
| Allocation and copying | 12% | 7% |
| Everything else, no function above 1.5% | 29% | 19% |

Saturation is limited first by hedges and repeated subscriptions, which begin well before batches reach 64. A coordinator
that acknowledges a request at once would let phones wait instead. After that, the work outside the verifier is several
times its estimate and has no single hot spot.

At peak a message costs 11.5 ms, and the kernel's share is mostly thread wake-ups. The direct vote route sends about 30
more frames, and the simulator's latency injection, which runs inside the relay, wakes it a second time for each.

## Against the baseline, without AVX-512

`workloads/saturation.toml` on an otherwise idle 32-vCPU AMD EPYC without IFMA, alternately, three runs each. The
baseline (0668986) ran at 1,100/s with 2,520 phones and 6ff03e0 at 1,500/s with 8,400; both filled their cores. Every
message was accepted and no promise violated.

| Commit | Accepted per relay CPU second | Delivery p99, s |
|---|---|---|
| 0668986 | 128.6, 129.0, 130.0 | 0.8, 15.0, 0.8 |
| 6ff03e0 | 176.5, 176.8, 177.5 | 17.6, 1.6, 3.8 |

## The roles' work

A flat profile of whole relays showed no hot spot, so `message_cost` was written: the state machines on one thread,
without sockets, files or pairings, with time, frames and bytes by kind of frame.

```sh
cargo bench -p selkie-relay --bench message_cost -- --duration-s 1      # 8 relays at 1,200 messages/s each
cargo bench -p selkie-relay --bench message_cost -- --relay-count 40 --relay-rate 50 --max-latency-ms 120 --duration-s 1
```

| Per message, 0.1.0 | Saturation, 8 relays | The peak's rate, 40 relays |
|---|---|---|
| Time in the roles | 750 µs | 3,250 µs, of which votes 1,520 and pushes 600 |
| Frames and tasks | 34 | 92, of which 37 are votes |
| Bytes | 51,800 | 33,600 |
| Bytes of a frame to a phone | 2,200, over half of them Merkle paths | 980 |

The roles alone took nearly the whole budget. The two columns differ in kind. At the peak the time is Ed25519: each
store and fanout checks five signatures that it has never seen. Among 8 saturated relays the signatures are shared, and
the time went to hashing paths and to cache misses in ordered maps.

Other work on the host made one binary vary by up to a factor of 2.4. The table therefore gives the raw range, and
medians of three or four alternating runs after scaling each run by five rows that no change touched. All are µs per
message at saturation, and each row includes those above it.

| Change | Raw total | Scaled total | Where it shows |
|---|---|---|---|
| 0.1.0 | 750 to 873 | 689 | |
| [Two verifications instead of five](attestation.md) | 699 to 1,046 | 717 | 2.9 fewer proofs, which this benchmark does not time: about 550 µs at the 190 µs a proof of the profile below |
| Opening key loaded once; replies encoded once and sealed by AWS-LC | 535 to 911 | 706 | Flushes 220 to 200; the total is within the noise |
| One digest for a certificate's votes, cached Merkle nodes, no copies | 556 to 1,336 | 655 | Writes 176 to 143, flushes 200 to 176 |
| A fanout's deliveries recorded per channel | 582 to 772 | 605 | Announcements 64 to 24 |
| Hash maps for registrations and the open index | 564 to 826 | 585 | Writes 141 to 130 |

Whole runs of `workloads/saturation.toml` on an idle 32-vCPU AMD EPYC without IFMA, alternately, three each. They
include the changes to congestion control and pacing of the same period. Every message was accepted in the end.

| Commit | Offered per second | Accepted in the 25 s, per relay CPU second | Accepted per second, last 20 s |
|---|---|---|---|
| df28c22 (0.1.0) | 1,900 | 219, 208, 201 | 1,800, 1,750, 1,670 |
| f19210c | 5,000 | 421, 414, 422 | 3,370, 3,290, 3,380 |

A first reading of these runs gave 607 instead of 421. The report's `accepted` includes the backlog that drains after
the measured time, and `relay_cpu_s` does not.

## Bytes

The goal is 20 Mbit/s at the busiest relay, and the peak on separate machines had 31.5, with a median of 17.1. The
guess that 16 KB bodies to seven stores matter was wrong: they are 1,150 of 33,600 bytes. A message's 5.4 deliveries
cross three links each, and are half of all bytes; about half of a delivery is its certificate. Votes were a fifth.

| Change | Its own effect at the peak's rate, 40 relays |
|---|---|
| Votes for stores name the message by its id, not its ballot | A vote frame has 114 bytes instead of 179, or 2,400 fewer a message |
| Up to four votes of a commit are signed one by one | 33,566 to 32,172 bytes a message, for about one more signature |
| Paced writes, which lengthen the receipts' paths | Receipts 770 to 1,470 bytes; kept, since it saves 4.5 fsyncs a message |

With `--relay-count 400 --duration-s 2`, the median relay then sends 13.5 Mbit/s and the busiest 23.5. That leaves out
tree data, checkpoints and subscriptions, and covers one epoch's placement; the peak was not run again for it. The busiest
relay is a store of a hot channel: it pushes 11.2 Mbit/s, and the median relay 1.2.
Spreading a hot channel's pushes over farther stores would cost it the 50 to 150 ms that the nearest pusher saves, and
the hottest channel alone has 1.7% of the messages, so it would move the p99. It was not built. Neither was a smaller
certificate, which every phone would have to understand.

With all the changes of the next section the same command gives 13.5 and 23.7 Mbit/s: nothing there shortens an unbatched
certificate. Without its pushes the busiest relay would send 12.5.

## Certificates and copies

A call-graph profile of `e1202bb` at saturation had 16% of its samples in `memmove` and the allocator, 8% in checking
signatures and paths, and 8% in Protocol Buffers. Most of that was the certificate, which a message carries about twenty
times. Equal runs on this host differ by more than most of these changes gain, so a change's own effect is given as
the share of its functions in two profiles. The second profile had no link-time optimization.

| Change | Its own effect, in % of the relays' samples |
|---|---|
| A certificate's votes stay encoded, and are decoded only to be checked | Protocol Buffers 8.5 to 6.0; making a record 1.7 to 1.0 |
| At most 32 statements a signature; receipts sorted by coordinator | 51,000 to 45,000 bytes a message, but Ed25519 1.7 to 3.3 |
| A cache of verified trees instead of single nodes | Checking paths, without Ed25519: 5.8 to 2.1, with the shorter paths |
| Send and append buffers start at their size | Growing vectors 4.3 to 2.4 |
| A store hands its own fanout the checked message | Up to 1.9, the fanout's decoding and checking; nothing among 400 relays |
| One inversion for a certificate's five signatures | A verification is 18 µs and a 7 µs inversion, so about 20 µs instead of 25; computed, and 3% of the peak's time |
| A vote request's proof is boxed; each input's actions are carried out at once | None found: copying and allocation were 13.1 before and 13.2 after |
| [Backfill by log listings](completeness.md#following-the-neighbors-logs), for comparison | Costs about 0.7 |

The first four, on an idle 32-vCPU AMD EPYC without IFMA, with 8,000 phones offering 8,000 messages/s for 20 s, alternately:

| Commit | Accepted per relay CPU second |
|---|---|
| `07ba493` | 391, 364, 428 |
| `2f73769` | 446, 436, 489 |
| `2f73769` with `MIMALLOC_ALLOW_THP=1` | 475, 448, 507 |

All of them, with the other changes of the same days, on `workloads/saturation.toml` with `--drain-s 0`. The host had IFMA,
and compilers ran beside the test at idle priority. The baseline ran with 2,520 phones at 1,800 messages/s, which overloaded
it: it also reported deliveries as missing when its runs ended.

| Commit | Accepted per relay CPU second | Bytes a message | Delivery p99, s |
|---|---|---|---|
| `baseline` | 94, 94, 90 | 55,200 to 57,500 | 31, 30, 31 |
| `e1202bb` | 606, 543, 576 | 50,300 to 51,100 | 8.4, 19.9, 17.3 |
| `9afae11` | 652, 611, 640 | 43,200 to 43,600 | 1.4, 3.2, 0.4 |

The third baseline run was not next to the third pair, and a run of `e1202bb` that a time limit ended has no report. `9afae11`
accepts nearly all of the 5,000/s, so this workload now only just saturates it.

At the peak's load the gain is within the noise. `peak.toml` for 22 s with 400,000 members at `--scale 0.05`, on the same host:

| Commit | Relay CPU, s | Busiest relay, % | Its Mbit/s | Delivery p50 / p99, ms |
|---|---|---|---|---|
| `e1202bb`, two runs | 232, 234 | 64, 64 | 17.5, 17.2 | 280 / 526, 286 / 621 |
| `9afae11`, one run | 227 | 63 | 16.8 | 294 / 479 |

### What failed or was not built

- **Longer intervals at saturation.** With proofs every 60 ms and both commits every 50, the verifier's thread fell from 25
  to 21% of the samples, but the network carried 4,100 messages/s against 4,200 and 4,300. At 100 ms the coordinators'
  windows closed, and it carried 2,800 at 77% of the cores.
- **Transparent huge pages** gain 3 to 6%, in the table above, for 25 to 30 MB more. They stay off, because the memory
  limit was not measured with them under a flood.
- **Evicting written pages.** In one profile 19% of the samples were the store's thread allocating page cache, and in the
  next under 3%. We take that for a virtual machine touching memory for the first time. Dropping the pages would only have
  moved the cost to the seal's scan, after the measured time.
- **Preallocated or direct writes** for the validator's fsync: 266 to 270 µs of CPU time for an append, 240 to 256 into a zeroed
  file, 237 with `O_DIRECT`, on ext4 without a journal.
- **Tables for each signer**, measured again: an addition through dalek's public API takes 0.45 µs, and its whole AVX-512 double
  multiplication 18.
- **An attester wherever it is nearly on the way.** If a voter takes the attestation whenever the detour is at most 10 ms, a
  model of propagation gives 2.46 verifications a message instead of 3.26, about 4% of the peak's time. It also adds 3 ms to the
  p99, which is over its limit. Letting near voters wait 10 ms for a batch adds 2 ms.

## What remains

`9afae11` in the second run above, over 8 s at about 5,000 messages/s on 7.4 cores. The bounds are estimates.

| Work for one message | Share | µs | Bound, µs |
|---|---|---|---|
| 2.2 proofs | 22% | 320 | 210, in batches of 64 on a quiet core |
| The roles' maps, queues and allocations | 20% | 290 | 60 |
| TLS, framing and the event loop | 17% | 245 | 60 |
| Socket calls, among them 6.4 writes to phones | 13% | 190 | 100 |
| Signatures and Merkle paths | 9% | 130 | 60 |
| X25519, sealing and payload hashes | 7% | 110 | 80 |
| Protocol Buffers | 6% | 90 | 30 |
| Appends and fsyncs | 4% | 60 | 40 |
| Registry, admissions and the simulator's audit | 2% | 30 | 20 |
| Total | | 1,470 | 660, or 1,500 messages/s |

The distance is a factor of 2.2, and 1.8 to the goal. Proofs, socket calls, signatures, sealing and the disk take 810 µs,
which is the goal's whole budget. The rest is spread thin, over lookups and copies that we take for cache misses; this host has no
hardware counters to confirm it. It grows with the 43 KB that a message moves, of which the five Merkle paths in each
certificate are still the largest part. One aggregate signature would remove them, but BLS costs a pairing at each of a dozen
checkers. One tree that all five voters sign would leave a single path. Every phone would have to understand either.

These figures hold for a small network. Among 400 relays a batch's votes go to different stores, so the 45 or so signature
checks of a message are hardly shared even at saturation. At the peak's load (`e1202bb`, 20 relays, about 10 ms a message) the
shares are: proofs 26%, signatures 21%, system calls of the main thread 18%, TLS and the event loop 14%, the disk 8%,
the roles 7% and the rest 6%.
