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
