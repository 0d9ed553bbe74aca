# More cores for one state machine

## Problem

One thread ran the protocol and all sockets, so further cores took only the proofs. The goal was that four cores carry 2.5 times as much as one.

`perf` at `0825f25e`, on a loaded machine with AVX-512 IFMA. Only the shares mean much.

| Share of the relays' CPU time, in % | 5 saturated relays | 12 relays at the peak's load |
|---|---|---|
| Roles and their maps | 16 | 17 |
| Signature checks, signing, HPKE and BLAKE3 | 24 | 11 |
| TCP, nearly all in sends | 11 | 14 |
| TLS, sealed replies and Protocol Buffers | 8 | 10 |
| Tokio, the runtime, futexes and epoll | 7 | 21 |
| Allocation and copies | 10 | 8 |
| **The protocol's thread, with the rest** | **80** | **84** |
| Proofs | 12 | 8 |
| CPU time and context switches per message | 2.0 ms, 2.2 | 5.2 ms, 17 |

At the peak a relay makes about 650 rounds a second, and the same role code takes 2.7 times as long, presumably on cold caches. The peak's higher cost
than in 0.3.0 is therefore mostly the price of [reads every 2 ms](detours.md). It disappears under load, and was left.

## Design

| Work | Where it went | Not chosen |
|---|---|---|
| System calls, TLS, decoding and encoding | Socket threads, which exchange whole rounds with the driver and wake it at once | A handoff at the next slot added 40 to 50 ms in a prototype. |
| Certificate checks and the key agreement of requests | The thread that decodes the frame. It fills a cache that is keyed by the input. | Tasks with completions would reorder a link's frames, need a limit and a cancellation in each role, and wait for the protocol's thread twice. |
| Signing of votes | The task of their commit | Signing on the way out would hide signatures from the simulator's liar and audit. |

The roles decide the same with or without the caches, so the harness needs no threads, and one core runs none of it. A socket thread precomputes for at most 60% of
its time. Under a flood the rest falls back to the roles, which refuse requests unopened.

On one core, the input queues became vectors under one lock. A round no longer follows at once after 100 inputs, but only if a connection has really stopped reading.

## Each change's gain

An idle machine of 32 vCPUs cannot saturate five relays of four cores: its phones took 14 cores for 2,700 messages/s. These runs are therefore a **time-shared model**.
Eight relays share two cores, or eight, of which all protocol threads share two. They have `saturation.toml`'s mix and 3,000 phones, and are overloaded for 10 s.
The machine had no IFMA. The parent is `38b5df6a` with these changes reverted, and the two alternated.

| | Accepted per second | Protocol's thread, µs per message | All threads, µs |
|---|---|---|---|
| One core, parent | 385, 372, 435 | 2,527, 2,588, 2,215 | 5,189, 5,360, 4,591 |
| One core | 462, 445, 425 | 2,087, 2,016, 2,251 | 4,320, 4,489, 4,701 |
| Four cores, parent | 788, 1,003, 1,050 | 2,527, 1,982, 1,878 | 5,135, 4,299, 3,816 |
| Four cores, without the caches | 1,631 | 1,198 | 3,915 |
| **Four cores** | **1,901, 1,548, 1,737** | 779, 990, 868 | 3,878, 4,730, 4,119 |

Four cores carry 3.9 times as much as one, against 2.6 before. Proofs are nearly half of the cost without IFMA, which flatters both. With proofs at an eighth, these
costs would give about 3.1 and 1.3; that is an estimate. Signing moved about 70 µs to the commit's thread. One core's gain is within the noise: the proofs, which
did not change, differ as much.

**The cost:** a message takes 13 to 15 context switches instead of 3. At a low load, four cores take 1.8 times as much CPU time as one. `socket_threads = 0` avoids that.

One run of `every-fault.toml` with `relay_cores = 3` violated no promise.

## The knee

Nine real relays with the world's round trips and 5,400 phones, on the same machine, with 12 s for each rate. One run each. The one-core run ended just before an epoch's
start, and the other probably had one at its third rate.

| Messages/s, and the same load on 400 relays | One core: p50 / p99, ms | Busiest relay | Four cores: p50 / p99, ms | Busiest relay |
|---|---|---|---|---|
| 900; 40,000 | 383 / 557 | 59% | 355 / 528 | 108% |
| 1,450; 64,000 | 414 / **618** | 71% | 366 / 547 | 145% |
| 2,000; 89,000 | 461 / **674** | 91% | 408 / **606** | 160% |
| 2,700; 120,000 | 567 / **1,103**, with 0.3% deferred | 98% | 456 / **789** | 186% |

The goals were 120,000 and 200,000 with a p99 under 600 ms. One core runs out of CPU time. Four cores do not: at the last rate relays and phones used an estimated
24 vCPUs, and the host withheld some. That probably explains their latency, but it was not traced, and the machine cannot offer more.

Reading the limits found one that four cores would reach: a cell passed at most 7,500 reservations a second. That rate now follows the cell's cores.

## Entry stores

A coordinator used to avoid stores that are coordinators once it had 64 attempts under way, whatever their CPU time. Each write's result now carries the store's load.
Heartbeats could not, because distant relays exchange them too rarely.

`message_cost --scale 0.1 --short`, with 14 s of load and all CPU time multiplied by a factor. The old rule's count was scaled to 120,000 messages/s in the first two columns, and
to 200,000 in the last. One run each, on a loaded machine, where equal runs differ by about 4% of CPU time.

| Delivery p50 / p99 in ms, and the busiest relay's core | Factor 3.3 | Factor 3.9 | Factor 1.1 |
|---|---|---|---|
| No rule | 341 / 508, 86% | | |
| By attempts | 370 / 587, 79% | 389 / 605, 94% | 315 / 507, 43% |
| By load, 4 ms for each percent above 50 | 349 / 545, 88% | | 281 / 429, 41% |
| **By load, 8 ms for each percent above 75** | | 366 / 527, 96% | |

The expectation that moving entry stores would relieve the hubs was wrong. It is under a tenth of a coordinator's work, and detours cost more than the queues that they
avoid. The gain is in latency.

**No gain, and not kept:** a coordinator above 75% preferred an attester that is no coordinator and is within 90 ms. At the factor 3.9 that gave 364 / 529 ms and the same
load on every relay. Whether the rule ever changed the attester was not checked.

## What stands in the way

- **One core:** in those runs 16 relays used 70 to 86% of their cores, presumably the 15 coordinators and one more, and the others 23 to 54%. An even spread would carry 1.6 times as much. That needs
  more coordinator seats, which make batches smaller, and was not tried.
- **The cost per message** on one core hardly changed. Eight saturated relays on separate machines with IFMA took 1.59 ms at `8d568b1b`, which is three times
  the roofline of 0.53 ms. The goal was 0.9. A packet costs the kernel the same on any thread, and no function of the runtime has over 1%.
- **Over four cores:** the protocol's thread keeps a fifth of the work without IFMA, and about a third with it. A fifth of that is wake-ups, and a tenth the checks of
  receipts, grants and sampled certificates. Weights therefore count four cores as three, and more as no more.
