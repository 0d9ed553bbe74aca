# The runtime under load

## Problem

At the peak's load per relay a message cost 10.8 ms of relay CPU, 35% of it in the kernel, and the busiest relay used 65%
of a core against a goal of 50%. In overload the registry missed its deadlines, and one replica grew to 1,154 MB.

Unless stated otherwise, a run is `peak.toml` cut to 8 relays on one core each, 1,200 phones and 400 messages/s for 20 s,
with world latency, simulated proofs and no withdrawals. It had 10 vCPUs of an AMD EPYC with AVX-512 IFMA whose other
22 were loaded, and equal runs differ by about 10% of CPU time. Variants of one build were chosen by a temporary patch.
Eight relays have other distances than 400, so only differences between latencies carry over.

## Control traffic

Reading the code showed three faults. None was isolated as the cause of the late registrations or of the 1,154 MB.

| Fault | Change |
|---|---|
| A ping or a Raft message waited behind its link's data: up to 16 MiB in the send queue, then the socket's buffers | Two classes in the send queue, batches of 32 KiB, and `TCP_NOTSENT_LOWAT` |
| A link that waited for room in the inbox stopped writing as well as reading | It keeps writing, and reads up to 48 MiB ahead, so that control frames can overtake at the receiver too |
| Only each link's queue had a limit, so 399 of them could hold 6 GB | 64 MiB for all |

The first version kept the 48 MiB in one FIFO. A review showed that one lying relay could then put 32,768 of its frames
before everyone else's, while pongs reported nothing. The links now take turns.

A second connection for control traffic would double the handshakes and sockets, and was not built. Nor do threads have
priorities: on a replica's relay at 71% of its core, the registry's main thread waited 0.35 ms for the core on average.

## CPU time at the peak

An unpaced relay started a batch for nearly every proof and write. Its main thread was scheduled 2,700 to 3,800 times a
second, and the store's thread over 1,200 times. Three alternating runs of each row:

| Configuration | Relay CPU, s | Busiest relay, % | Delivery p99, ms |
|---|---|---|---|
| No pacing, deferral or rarer pings | 103, 101, 96 | 76, 76, 72 | 469, 501, 475 |
| The store's fsync every 25 ms, deferral and rarer pings | 95, 88, 84 | 74, 70, 66 | 482, 464, 451 |
| **Also a wake-up every 1.5 ms, and proofs every 1.5 ms** | 75, 75, 68 | 62, 71, 64 | 464, 459, 465 |
| Proofs every 6 ms instead | 64, 62, 61 | 47, 52, 45 | 475, 472, 484 |

The last row meets the CPU goal, but adds 14 ms to a p99 that was already at its limit on 80 relays. Latency is the first
goal, so the third row is the default. `cbfd91f` has the longer interval. With the wake-up interval the main thread is
scheduled 900 times a second. The store's interval adds about 15 ms to acceptance, which has no goal.

Single runs of an earlier build, each adding one change to the previous:

| Change | Relay CPU, s | Delivery p99, ms |
|---|---|---|
| None | 95 | 465 |
| The store's fsync every 20 ms | 91 | 475 |
| Proofs every 8 ms | 75 | 476 |
| A wake-up every 2 ms | 62 | 501 |
| A finished task ends the sleep | 67 | 485 |

### What failed

- **`SCHED_BATCH`**, so that no thread preempts the verifier on waking, took a run from 104 to 94 s and a paced one from 75
  to 72 s. Both are within the noise, and the wake-up interval removes most preemptions anyway.
- **Sleeping in the driver's task** was the first form of that interval. It would also throttle every task that yields
  in a loop, such as the one that starts handshakes. Tokio's park hook runs only when nothing is runnable.
- **Tuning without simulated latency** suggested that pacing proofs saves nothing (46 s at 6 ms, 44 s at 0), which
  `d0565ae` gives as its reason. There a near validator attests nearly every proof. With world latency it saves 14%.

## Packets

A link between two of 400 relays has a frame about every 100 ms, so almost none share a packet. To get such links on one
machine, 60 relays carried 450 messages/s. They filled their 10 cores, which merges frames too, and each row is one run.

| Change | Writes by the main threads, per message |
|---|---|
| None | 112 |
| Announcements, and bodies ahead of their votes, wait for the link's next frame | 101 |
| A peer whose frames arrive is pinged every 3 s instead of every second | 98 |

The direct route's 35 votes are the largest part of the rest. Sending the near ones through the coordinator would add
their round trip to exactly the slowest deliveries, so it was not built.

## Latency by stage

Time that a relay holds a request, as mean / p99 in ms, from the third run of each configuration above:

| Stage | Unpaced | Default | Proofs every 6 ms |
|---|---|---|---|
| Coordinator: request to verdict | 1.7 / 5.4 | 1.5 / 5.4 | 3.6 / 8.9 |
| Validator: request to verdict or attestation | 3.8 / 15.3 | 3.8 / 17.0 | 6.2 / 20.5 |
| Validator: request to vote, with the fsync | 4.9 / 16.8 | 4.9 / 18.4 | 7.2 / 21.8 |

Without simulated latency a whole delivery takes 15 / 34 ms (p50 / p99) at this load with only wake-ups and the store
paced, 12 / 36 ms unpaced, and 8 / 19 ms at a tenth of the load. The two stages above are then 4.6 ms on average. The
rest, which was not separated, is the two phones and a wait for the next wake-up at each of six relays. The simulator
charges that wait twice on a link, because its delay starts when the receiver reads: an estimated 4 ms of a delivery.
Send timestamps would remove that, but would also hide real queues between machines, so they were left out.

## Saturation

`saturation.toml` for 20 s on 32 vCPUs without IFMA. Other tenants disturbed the host, in some runs heavily.

| Build | Accepted per relay CPU second at 5,000/s offered, three rounds | Relay CPU at 2,000/s, four alternating runs, s |
|---|---|---|
| Default intervals | 193, 380, 412 | 103, 111, 123, 127 |
| No wake-up interval | 264, 350, 581 | |
| All intervals doubled | 401, 420, 517 | |
| Thin LTO | 411, 411, 527 | 95, 101, 127, 100 |
| Fat LTO, one codegen unit | 402, 425, 507 | |

The first column is too noisy to rank the intervals, so they stayed. Its runs were overloaded and observed for only 2 s
after the load; most reported violations, which were not examined. The second column's runs had none. In its two
undisturbed pairs thin LTO saves 7% and 9%, and a clean build takes 157 s either way. Fat LTO showed no further gain.

## Distance to the roofline

Shares of the relays' profile with the default intervals and without LTO. The second run had 4,000 phones and no
latency, and its generator shared the 10 cores and lagged. It accepted all 60,253 messages without a violation.

| | Peak's load, about 9.5 ms a message | 3,000/s offered, about 1.7 ms a message |
|---|---|---|
| Groth16 | 25% | 21% |
| Curve25519 | 14% | 7% |
| Kernel, main thread: sockets and wake-ups | 18% | 15% |
| Kernel, workers: mostly fsync | 12% | 6% |
| TLS, Tokio, the transport and the driver | 8% | 8% |
| Allocation and copying | 7% | 15% |
| Roles, collections, hashing and encoding | 8% | 21% |
| The simulator's wrappers | 1% | 1% |

The goal of 1,200 messages/s per core is 0.83 ms a message. The kernel and the runtime take 0.5 ms of the 1.7, so it is
out of reach of changes to them alone. At the peak the cost follows the number of packets and batches, not of bytes.
