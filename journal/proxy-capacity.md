# What phones cost a proxy

## Problem

The target is 1,100 phones and five returns a second on one core, and five times that on a larger relay. The limits were constants: 4,096
connections, 65,536 admission records, and 64 open reads with a burst of 2,000.

## Measured

`selkie-sim run workloads/many-phones.toml`: five relay processes and their phones on three cores of a busy AMD EPYC, release build, one run each.
Each relay has 1,100 active phones with 16 channels, which is 1,700 to 3,000 connections, and is also fanout, store and replica.

| Returns per second and relay | Cores | MB of anonymous memory | Catch-up p99 |
|---|---|---|---|
| 5, before the changes below | 0.09 to 0.10 | 74 to 91 | |
| 5 | 0.09 to 0.10 | 70 to 91 | 0.11 s |
| 25 | 0.16 to 0.18 | 78 to 92 | 0.40 s |

A return after seconds therefore costs about 3.6 ms, and a connected phone under 0.07 ms per second. While the phones connected, memory grew by 20 KB per connection. Five times the
load extrapolates to 0.5 cores and 350 MB. It was not run: the phones would need more cores and sockets than were at hand.

The profile is flat. The kernel has 29%, and X25519 is the largest item, with 3 to 6%. The expected cost of TLS buffers did not show, so nothing was done about them.

## What would have failed

| Limit | Why | Now |
|---|---|---|
| Connections | 5,500 phones hold 13,000 | From the cores, the memory and the limit on open files |
| Admission records | 20 admissions a second fill the table in an hour | Eight per connection. One with full quotas and no accusation is dropped after ten minutes, which can only cost a verification. |
| Reads | A week of an inbox is 20,160 | 512 open, and a burst of 24,000 |
| Counting open requests and streams | Each request scanned them all | Counters. This workload has too few reads to show the gain. |
| The public tier's 20% of a core | By estimate, handshakes and proofs use it up at 100 to 200 admissions a second | Proofs count for less on a relay with several cores. Exempting valid proofs was rejected: a member can randomize one without end. |

The rate of a proxy's reads through second hops stays a constant, because the hops enforce it and do not know the proxy's machine.

Among nine relays with the world's latencies, five returns after a week took 15 s and 7 to 8.6 MB each. That matches 40 windows of 512 reads.
A wider window would be faster, and was not tried, because a store queues only 256 reads.

## A cold process

Medians of seven runs against a devnet, with the same build and cores:

| Command | Time | CPU time |
|---|---|---|
| `selkie channel list`, which opens the home | 18 ms | 14 ms |
| `selkie listen --count 1` | 104 ms | 75 ms |
| `selkie send` | 432 ms | 301 ms |

The proof is most of a send. Half of `listen` is AWS-LC, which collects CPU jitter before its first random byte.
