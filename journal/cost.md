# CPU cost per message

The goals were 1,200 accepted messages/s per relay core at saturation, and half a core for the busiest relay at peak.
Both are missed: a relay core carries about 240 messages/s, and the busiest relay at peak uses 69% of a core.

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
  backend. Neither was built, nor was link-time optimization measured.
- **The guess that batches would grow until the roofline is near.** At 3,000/s offered, acceptance reached 2,400/s, took
  longer than a phone's hedge delay (the path plus 150 ms), and fell to about 1,900/s with a median of 5 s. Each hedge
  goes to another coordinator and repeats all the work: the run had 6.4 verifications a message instead of 5. Every
  message was accepted in the end, but registrations missed their 10 s. At 5,000/s, half were still pending at the end.

## What remains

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
