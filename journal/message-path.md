# The message path for 400 relays

## Problem

0.1.0 was tuned on 8 relays, where batches form by themselves. Counts from 400 state machines, multiplied by measured unit
costs, showed what a message costs when they do not:

| Per message, 0.1.0 | The peak | 5 times the peak | The peak on 1,000 relays |
|---|---|---|---|
| Signature checks, packets, KB | 65, 76, 35 | 49, 32, 51 | 67, 108, 34 |
| Signatures (ms) | 2.8 | 2.1 | 2.9 |
| Proofs | 1.7 | 0.3 | 1.9 |
| Packets and wake-ups | 2.5 | 0.8 | 4.9 |
| Roles, disk and the rest | 2.6 | 1.1 | 5.3 |
| Total | 9.6 | 4.2 | 15 |
| Roofline of the new design, partly guessed | 1.8 | 1.2 | |

The goals were a third of the CPU time, a p99 of 420 ms, and five times the peak at 600 ms. A prototype with unsafe shortcuts had
taken nine relays from 7.1 to 2.4 ms.

## Design

[Cells](cells.md) concentrate the votes, which all return to the coordinator. One entry store pushes and replicates. Two
relays check each proof and each certificate and attest it to the others, and fanouts check a sample. A certificate is five plain
signatures in 335 bytes. Batches start in slots of network time, so that a cell's members work in step.

## Each change's gain

`peak.toml --scale 0.2` for 60 s: 80 relays, four on each machine of 8 vCPUs with AVX-512 IFMA. Each row is one run with one
change against its table's first row, and every run accepted all 240,534 messages. Equal builds differ by about 2%.

| `9e9d8c5`, delays injected at the read | Delivery p50 / p99 (ms) | CPU per message (ms) |
|---|---|---|
| Wake-ups every 4 ms, proofs every 20, votes every 10 | 294 / 443, 296 / 444 | 4.36, 4.28 |
| 0.1.0 | 290 / 441 | 9.09 |
| Ring groups | 396 / 634 | 5.01 |
| Every store checks the certificate | | 5.12 |
| Every fanout checks it | | 4.79 |
| No wake interval | 270 / 424 | 5.52 |
| Wake-ups every 8 ms | 317 / 472 | 3.83 |
| Proofs every 10 ms | 282 / 425 | 4.38 |
| Votes every 20 ms | 305 / 456 | 4.05 |
| Transparent huge pages, which are the host's setting | / 431 | 4.17 |

| `3fe62c3`, delays applied to the packets, MTU 1,500 | Delivery p50 / p99 (ms) | CPU per message (ms) |
|---|---|---|
| Wake-ups every 5 ms, aligned with the slots | 273 / 423, 274 / 424 | 4.32, 4.36 |
| **Every 10 ms** | 283 / 427 | 3.83 |
| Every 10 ms, and votes every 20 | 303 / 443 | 3.70 |

The two tables disagree about the price of a longer sleep, and the first was wrong. The simulator started a link's delay when
the relay read the bytes, so each hop paid for the sleep twice. The delay now counts from the write, and the same settings give
a p99 within 4% of the real delays'.

## Beyond the peak

`ramp.toml --scale 0.2`, the phase at five times the peak, one run each:

| Build | Accepted/s of 20,000 | Deferred | Delivery p99 | CPU per message (ms) |
|---|---|---|---|---|
| `9e9d8c5` | 16,700 | 28% | 36 s | 2.68 |
| Store work moves away from coordinators, which sample the receipts; wake-ups every 10 ms (`5abb922`) | 18,800 | 11% | 23 s | 2.23 |
| A refused message tries a second coordinator, with a first request's priority | 19,800 | 0 | 540 ms | 1.98 |
| The same as a retry, once in 3 s for each phone: **chosen**, because a real overload then gains no requests with priority | 19,800 | 0.05% | 754 ms | 2.00 |

In the second run the mean relay used 53% of a core and the busiest 92%. Half of the deferrals took under 4 ms, so no relay had
refused those messages: one refusal had made their phone hold everything for seconds. The third build also has the phones' failover
budget and cheaper ticks, and we did not separate their shares.

The last build failed `backlog_uses_the_spare_capacity_beside_new_messages`. In a real overload the first refusal comes late, the
second request waits for the backlog, and its refusal held up new messages after the load had ended. Only a refusal that arrives before
the first hedge is now diverted. The ramp was not run again after that change.

With delays applied to the packets at an MTU of 1,500, the tunnel between the machines saturated at this load. `3fe62c3` then
**collapsed** to 2,200 messages/s, and 59 registrations took up to 26 s. [Failover amplified the congestion](client-failover.md#congestion).
That run was not repeated.

## The distance to the roofline

`perf` on 20 relays, as shares of their CPU time:

| | The peak, 3.8 ms | 5 times, 2.2 ms |
|---|---|---|
| Kernel: context switches, TCP, fsync, page faults | 29% | 23% |
| Ed25519 checks | 12% | 25% |
| Proofs | 11% | 7% |
| Allocation and copies | 10% | 11% |
| The roles | 8% | 9% |
| Tokio and the event loop | 11% | 9% |
| TLS, sealing and signing | 6% | 5% |
| Maps, Protobuf, BLAKE3 and the rest | 13% | 11% |

At the peak no function has over 7%. A relay wakes for a few frames and finds its caches cold, which we infer from a signature
check's 35 µs; the machines have no hardware counters. The cost at 1, 2.5 and 5 times the peak fits 1.55 ms for each message plus 12%
of a core for each relay. That fixed part, of wake-ups, fsyncs and nearly empty packets, is the distance to the roofline, and the
reason why [1,000 relays cost more](harness.md#what-a-message-costs). Longer slots would shrink it, and the p99 is already over its goal.

## Rejected

| Option | Why |
|---|---|
| io_uring | 16.6 µs for a packet, against 15.7 with epoll |
| An event loop without Tokio | At most 12%, for a transport of our own |
| BLS, FROST, MuSig2 | 2.0 ms for a check; 2.7 ms for a signature; saves 0.13 ms, and one reused nonce reveals the key |
| Half-aggregated certificates | 201 bytes, with signature code of our own. The bytes meet their goal without it. |
| `ed25519-simd` | 1.6 to 3 times as fast, if the whole program is built for AVX-512 |
| Batch verification of a certificate | An estimated 2 to 3% at the peak, and it accepts signatures that a single check refuses |
| Proofs on the main thread, and votes without fsync | 0.4 ms, but a cell would abstain for 85 s after a power loss |
| A regional tree for pushes | Broadcasts are 0.2 of a message's 4.6 pushes. |
| Votes straight to the fanouts | 18 ms, for 23 more frames |

## Not done

- The 25 ms tick and the sleep in Tokio's park hook were [removed later](event-loop.md).
- The relay's source grew from 14,300 to 16,800 lines, with the round's repair, witness and capacity code.
- Loads above five times the peak were not run.
