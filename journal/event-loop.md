# Timers in the core, and the cost of a round

## Problem

A tick scanned every role each 25 ms. The pace of socket reads was a sleep in Tokio's park hook, which the harness imitated with
a schedule of its own. A message cost 3.6 to 3.8 ms on 80 relays, against a goal of 3.0.

## Timers

| Option | Verdict |
|---|---|
| Every role's scan in each flush | Not built: a scan takes an estimated 130 µs, and a relay flushes about 200 times a second. |
| A timer for each request | Not built: most waits end with an answer, so nearly every timer would be cancelled. |
| One timer for each role, which its handler sets again for each deadline that it finds pending | **Chosen.** All timers also expire when the chain's height, the reachable peers or the second changes. |
| Sockets in an epoll instance of their own, which Tokio does not watch during the pause | Not built: the simulator's delayed frames would still wake the thread every millisecond. |
| The driver sleeps until `Relay::get_next_read_time`, on a thread of its own | **Chosen.** |

The expectation that this would cost nothing was wrong on one machine. `peak.toml --scale 0.05` for 25 s, on 32 vCPUs with IFMA:

| Build | CPU per message, ms | Delivery p50 / p99, ms |
|---|---|---|
| `f1f8b4d`, before | 2.93, 2.74, 2.81, 2.90 | 303 to 308 / 502 to 506 |
| `6b7cbf5`, the timers | 3.13, 3.17 | 320 / 507, 313 / 496 |
| `5e3e345`, with the signature tables, flow control and other changes | 2.98, 3.06, 2.95 | 315 / 509, 327 / 542, 317 / 513 |
| That, with staggered slots and the shared commit | 2.52; 2.97 in a disturbed run | 314 / 506 |

The profile kept its shape, so we suspected that relays on one machine now wake at the same instant and contend for it. An idle
machine without IFMA did not confirm that: `e70ed04` took 4.98, 4.01 and 3.95 ms, and 4.74, 3.96 and 4.98 with the last row's changes.
`f1f8b4d` had taken 4.5 to 4.8 ms on such a machine. **The cause is not established.**

## Each change's gain

Equal runs differ by more than these changes gain. A temporary patch therefore switched each one at random every second, on all of 20
relays at once, and a regression separated their effects. Three runs of 95 s without IFMA, with standard errors of 1% and 3.5 ms:

| Change | CPU time, % | A second's p99, ms | Verdict |
|---|---|---|---|
| A table for each signer of votes | -4.9, -5.1, -4.6 | -6, -1, -4 | **Kept.** With IFMA, signature checks fell from 9.4 to 5.5% of the profile. |
| A validator's commit waits for the running batch of proofs | -1.2, -2.7, +0.6 | -3, -3, -3 | `35da98c`, reverted: see below |
| Staggered slots, except at coordinators | -1.1, -0.5, -0.9 | -10, -4, -6 | `0f32525`, reverted: see below |
| A LIFO cache of freed blocks in front of mimalloc | -0.3, -0.5, -1.8 | -2, -3, -6 | `0f32525`, reverted: too little for its unsafe code |
| Tasks start after the sockets are written | -1.9, +0.3, +1.1 | -6, +3, -5 | No gain |
| No socket reads when a task ends | -0.4, -0.3, -1.1 | +4, +5, 0 | No gain |
| Proofs every 10 ms | +15.7, +16.5, +14.4 | -20, -17, -22 | Too costly; about +6% with IFMA, in a disturbed run |
| Voters over 100 ms away verify for themselves | +13.2, +10.6, +10.4 | -10, -2, -10 | Too costly |

[Earlier attempts](cost.md#what-failed) at tables failed on dalek's public API. These have their own field arithmetic, which with IFMA
takes a certificate's five signatures in one pass: 28 µs, or 92 µs without it. Tests compare each verdict with dalek's. Phones keep
dalek, because the tables take up to 15 MiB.

The portable verifier's weights now sum to one, which saves one of a batch's three fixed Miller loops. That is an estimated 2% of
a relay's time without IFMA, and was not measured alone.

`message_cost --scale 0.2 --short`, 80 relays in the harness:

| Variant | Validators' fsyncs per message | Priced CPU time, ms | Delivery p50 / p99, ms |
|---|---|---|---|
| **None** | 0.99, 0.98 | 2.43, 2.44 | 273 / 447, 274 / 448 |
| The commit waits for the running proofs | 0.60, 0.59 | 2.34, 2.26 | 280 / 452, 279 / 452 |
| Instead, a coordinator's and an attester's votes wait for the next commit, on a later build | 0.69 | 2.37 | 282 / 451 |
| The commit waits, and slots are staggered except at coordinators | 0.57 | 2.33 | 277 / 449 |
| The commit waits, and all slots are staggered | 0.69, 0.67 | 2.42, 2.32 | 271 / 443, 271 / 444 |

Fewer commits alone cost latency. The last row is the best, but it failed `burst_of_twice_the_window_waits_for_room`, and
`tenth_of_the_relays_are_isolated_while_phones_arrive` with 1,578 ms against 1,500. An equivalent draft passed both, so they are
near their limits. It was left out until that margin is understood.

## The start of an epoch

At five times the peak, 80 relays at `0fb082c` held a p99 of about 570 ms for 20 s. A few seconds before an epoch they began
to defer, and the phase ended with a p99 of 12 s. Reading the code showed two bursts, whose shares were not measured:

| Burst | Change |
|---|---|
| Every recent sender fetches the next root within 5 s, from its nearest relays: 12,000 requests/s | That request goes to the regions without coordinators, whose relays have the least load. |
| All fanouts send their registrations 20, 10 and 7 s before the epoch | Each pair of fanout and store has its own phase. |

## The distance to the roofline

`perf` on 20 relays with IFMA at `5e3e345`, at 3.1 ms a message. The roofline is 1.8 ms, so the distance is a factor of 1.7.

| Work | Share |
|---|---|
| Kernel, event loop: TCP and context switches | 21% |
| Kernel, workers: mostly fsync | 11% |
| Proofs | 11% |
| The roles and their maps | 11% |
| Allocation and copies | 10% |
| Signature checks, signing and X25519 | 9% |
| Tokio and the runtime | 8% |
| TLS and sealing | 5% |
| Protobuf and BLAKE3 | 4% |
| The simulator's wrappers, the registry and the rest | 10% |

No function outside the kernel has over 4%. A message needs 26 packets, of which 14 are the three hops of its deliveries and answer.
The same traffic on 200 relays instead of 80 cost 1.29 times as much in the harness: wake-ups, pings, the stores' fsyncs and frames
that no longer share a packet. None of these changes addresses that.

## One of each

`GroupCommit` now serves the validator, the store and the chain, and `DelayEstimator` and `compute_backoff` serve phones, relays and
replicas. A store *freezes* an epoch, and only encryption *seals*; older entries of this journal use that word for both.

A fanout still fetches with code of its own, and coordinators, links and repair each have a window. Without tests and the
harness, the relay has about 18,000 lines, against 13,500 in 0.1.0.
