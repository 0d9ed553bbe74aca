# What a message costs with every id reserved

## Problem

`peak.toml --scale 0.05` cost 6.6 ms of relay CPU time per message, against 4.4 in 0.3.0 and a roofline of 1.05. Traffic was 33 KB, against a goal of 27.
The delivery p99 was not to rise. **Both goals are still missed:** the changes below save 5% of the time and 9% of the bytes.

## Where the time goes

`perf` at `0825f25e`, on a loaded machine with AVX-512 IFMA and data directories in memory. The peak ran on nine relays at 350 messages/s and 5.6 ms each, and
`one-relay-of-evening.toml` at 9.0 ms. No function outside the kernel has over 3.4%.

| Share of the relays' samples, % | Peak | Evening |
|---|---|---|
| Kernel: TCP; context switches; the workers | 12; 8; 4 | 11; 8; 11 |
| Proofs | 11 | 11 |
| The roles and their maps | 15 | 14 |
| Allocation and copies | 11 | 9 |
| Tokio and the runtime | 12 | 11 |
| Signatures and X25519 | 8 | 10 |
| TLS and Protocol Buffers | 8 | 7 |

A relay runs about 650 rounds a second, each for about four frames. The same role code takes 2.7 times as long as at saturation, which we take for cold caches.

The 6.6 ms were measured without IFMA. [A lone proof](verifier.md) then takes 1.7 ms or more, and one in a batch of 16 takes 0.6. A message among 20 relays has 2.9 proofs in
1.5 batches, so by calculation those are over 40% of its cost there. That would cover the 0.6 ms that [an earlier entry](delivery-tail.md) left unexplained. No such machine was profiled.

Half of the evening's kernel time in workers was an error of the simulator, whose disk listed all files for each batch of messages. It no longer does.

## Each change's gain

Counts per message from `message_cost`, in virtual time, one run each.

| Change | Run | Before | After |
|---|---|---|---|
| Reservations travel in batches of up to 16, every 40 ms, and a validator signs a batch's Merkle root | 20 relays, a whole epoch | 7.9 frames, 3.9 packets, 770 bytes and 5 signatures in the cell | 1.8 frames, 1.1 packets, 455 bytes and 1.2 signatures |
| Half-aggregated certificates and grants, with the row above | The same | 31.9 KB | 29.0 KB |
| The attester and distant voters get the proof before the coordinator's verdict | 40 relays, `--short` | 0.87 batches of proofs, p50 / p99 280 / 422 ms | 0.68 batches, 273 / 420 ms, and 0.4 packets more |
| Phones probe only the proxy that carries an open epoch's deliveries | The same | 6.5 frames from phones, 11.2 packets to them | 5.6 and 10.4 |
| Deferred attestations share a frame | The same | 5.0 frames | 1.7 |
| A flush visits only the roles that have had an event | | | Not measured alone |

Real relays ran alternately on an idle machine of 32 cores without IFMA, with data in memory and simulated proofs. The first row is `4f00b3d4` with these changes reverted. The peak
ran for 22 s at `--scale 0.05` with 400,000 members, and `one-relay-of-evening.toml` for 25 s. Absences took 3 s in both.

| | Peak: CPU, ms | KB | Delivery p99, ms | Evening: CPU, ms | Delivery p99, ms |
|---|---|---|---|---|---|
| Before | 6.74, 6.49, 6.68 | 32.1, 32.2, 31.8 | 591, 585, 569 | 11.9, 13.9, 12.2 | 610, 609, 597 |
| **After** | 6.40, 6.34, 6.23 | 29.0, 29.3, 28.7 | 571, 587, 576 | Not run | |
| After, with a pause of 3 ms between rounds | 6.28, 6.02, 6.10 | 29.2, 28.8, 29.2 | 595, 592, 599 | 10.5, 11.4, 9.9 | 609, 607, 605 |

## Decisions

- **A batch of reservations does not say which are placeholders.** Those could wait 200 ms, but the rare unprepared ones would then stand out, and be easier to pair with their shares.
  So all wait for the same slot, which costs an unprepared message up to 40 ms under load. Each reservation still has its own quorum, so a refusal or conflict affects no other.
- **The coordinator aggregates,** so that stores, logs and phones have one form. A check uses no tables, and cost the two stores about 40 µs more per message with IFMA. The check is cofactored, so that
  no vote can pass alone and spoil a certificate. The scheme has had no outside review.
- **An early request is no claim.** Its recipient verifies the proof whatever attester it names, and an invalid one convicts nobody. A forged proof stops early requests for 10 s.

## Wrong guesses

- Batching reservations was to save a third of the validators' commits. They stayed at 2.0 per message, because reservations had mostly shared the votes' commits.
- `message_cost --short` had counted almost no reservations: its sample began after the last ones, and its baseline had the first. Its earlier figures are too low by their cost.

## Not kept, and not built

| Option | Result |
|---|---|
| A pause of 3 ms after each round, instead of a grid of 2 ms | A quarter fewer wake-ups and 4% less CPU time, but 18 ms more at the p99 among 20 real relays. Among 40 in virtual time it cost 2 ms, and 4 ms cost 6. It is the parent of the commit "Read on the grid of 2 ms again". |
| Transparent huge pages | 2% less CPU time in one pair of simultaneous runs, for 99 MB instead of 54 |
| jemalloc, whose caches are last in, first out | Its runs gave no result. Allocation has 7% of the profile, mostly in the first access to a free block. |
| Near voters delay their commit while distant votes are under way | Not built. An estimated 3%, but the coordinator's windows and hedges would lose three of their five samples. |
| The proof only for the attester | Not built. It saves 1.1 KB, but a spot check or a silent attester would cost a round trip. Compressed proofs would save 0.5 KB. |
| Aggregated receipts, and votes that name a message by its id | Not built. 0.4 and 0.2 KB. |

## What stands in the way

The p99 is within about 20 ms of its propagation, and the CPU time pays for that: 10 of a message's 12 rounds are reads every 2 ms, and distant voters verify and commit each request nearly alone. A relay's
rounds do not fall with its load, so the same traffic still costs more on 1,000 relays than on 400. That ratio was not measured again. A large gain needs a shorter path, whose milliseconds longer batches could then use. Votes that go
straight to an entry store near the distant voters would be one, but show validators a message's group of stores.
