# What the fixes of 0.3.0 cost on the message path

`selkie-sim run workloads/peak.toml --scale 0.05 --drain-s 20`, with `duration_s = 40`: 20 real relays and 1,000 messages/s with
simulated proofs, on one 32-core AMD EPYC machine that ran nothing else. The two commits ran alternately. Every run accepted all
40,001 messages and broke no promise.

| Three runs each | `0cb6927` | `b1647f5` |
|---|---|---|
| Relay CPU time per message, ms | 4.68, 4.25, 4.38 | 4.56, 4.70, 4.40 |
| CPU time of the whole run, phones included, s | 497, 448, 450 | 499, 505, 480 |
| Delivery p50, ms | 344, 353, 347 | 341, 346, 338 |
| Delivery p99, ms | 513, 981, 519 | 1,238, 1,240, 524 |
| Acceptance p99, ms | 893, 901, 884 | 914, 918, 881 |
| Catch-up p50, ms | 644, 678, 663 | 726, 716, 682 |
| Registration p50, ms | 1,253, 1,372, 1,235 | 1,377, 1,458, 1,539 |

The relays' CPU time is within the old range. Catch-up takes about 50 ms longer, which fits its fifth read, and registration about
200 ms, which fits the comparison before a signature. The delivery p99 has two modes on both commits, and the slow one came twice
instead of once. Three runs cannot tell that from chance, and its cause was not traced. The simulated phones keep their database
in memory, so the homes' additional syncs are not in these figures.

## With the stores' second fsync and faster monitors

The same command on the same kind of machine. The host took CPU time from the third run of `0cb6927`.

| Three runs each | `0cb6927` | `887e04a` |
|---|---|---|
| Relay CPU time per message, ms | 4.30, 4.24, 5.13 | 4.48, 4.45, 4.37 |
| CPU time of the whole run, phones included, s | 446, 435, 513 | 475, 483, 476 |
| Delivery p99, ms | 536, 1,162, 545 | 990, 553, 556 |
| Acceptance p99, ms | 928, 912, 925 | 878, 914, 905 |
| Catch-up p50, ms | 669, 658, 671 | 695, 731, 732 |
| Registration p50, ms | 1,369, 1,368, 1,331 | 1,363, 1,400, 1,442 |

## On starved relays

`starved-botnet.toml --drain-s 150`, again alternately on an idle machine.

| Three runs each | `0cb6927` | `37bc523` |
|---|---|---|
| Relay CPU time per message, ms | 16.7, 17.9, 17.4 | 19.6, 18.7, 19.9 |
| Slowest registration, s | 7.9, not recorded, 7.5 | 7.3, 6.5, 7.8 |
| The worst second's delivery p99, s | 77, 81, 79 | 81, 81, 81 |

Every run kept `send_resolved` and `delivered_to_all`, so the backlog drains. The second run of `0cb6927`
[failed `no_personal_root`](bugs/epoch-root-from-lagging-relays.md).

`starved-partition.toml` ran once at `bb29828` on a quiet machine. It accepted all 107,021 messages and kept every promise, with registrations within 4.4 s.
Two earlier runs shared its cores with builds and tests. At a load average of 80, the relays accepted 490 messages per second instead of 900, and 237 sends were
still pending at the end, which violates `send_resolved`. At 260, the load generator ran out of file descriptors.

## With reservations, the second hop and fanouts from every region

The first command again. [The performance page](earlier-figures.md#reservations) has the deliveries and the relays' CPU time. The
run does not separate the three changes, and it overstates the share of reserved messages, because every phone has just connected.

| Three runs each | `0cb6927` | `314593f` |
|---|---|---|
| CPU time of the whole run, phones included, s | 462, 463, 451 | 520, 510, 524 |
| Acceptance p99, ms | 935, 906, 914 | 1,640, 1,660, 1,588 |
| Catch-up p50, ms | 688, 682, 681 | 712, 701, 708 |
| Registration p50, ms | 1,340, 1,323, 1,419 | 1,307, 1,335, 1,343 |

## In the steady state

`peak.toml --scale 0.05 --drain-s 20`, with 2 messages per second for 60 s and then the peak for 40 s, so that few phones reserve. The idle minute
counts toward the cost per message. The runs' overall latencies were not kept, and each worst second fell in that minute.

| Three runs each | `0cb6927` | `32f6165` |
|---|---|---|
| Relay CPU time per message, ms | 5.76, 5.42, 5.39 | 6.16, 6.08, 5.89 |
| KB per message | 29.7, 29.6, 29.7 | 32.3, 32.1, 32.1 |
| CPU time of the whole run, phones included, s | 562, 538, 537 | 629, 602, 613 |
| The worst second's delivery p99, ms | 1,560, 1,500, 1,510 | 2,270, 2,267, 2,052 |

No run broke a promise.

The same again with the division of second hops and fanouts, the incarnations of grants and the notices of busy channels. [The performance page](earlier-figures.md#reservations)
has the 40 s of the peak, whose delivery p99 has doubled. The runs do not separate the changes, and no run broke a promise.

| Three runs each | `0cb6927` | `18db33e` |
|---|---|---|
| Relay CPU time per message, idle minute included, ms | 5.53, 4.84, 5.15 | 5.48, 5.86, 5.65 |
| CPU time of the whole run, phones included, s | 562, 500, 526 | 570, 595, 593 |
| Acceptance p99, ms | 913, 922, 888 | 1,434, 1,381, 1,440 |
| The worst second's delivery p99, ms | 1,409, 1,469, 1,469 | 2,138, 1,920, 1,868 |
| Catch-up p50, ms | 678, 682, 651 | 731, 703, 713 |
| Registration p50, ms | 1,218, 1,292, 1,273 | 1,524, 1,352, 1,502 |
