# The peak with every id reserved

The goal was a delivery p99 of 700 ms for `peak.toml --scale 0.05` on real processes. Each row is three runs on an idle machine of 32 cores.
No run violated a promise, and every offered message was accepted.

| Commit | What it adds | Duration | p50, ms | p99, ms | CPU per message, ms |
|---|---|---|---|---|---|
| `3af76c17` | Placeholders, fanouts in the hubs, reads every 2 ms | 75 s | 401, 401, 414 | 892, 806, 890 | 5.1, 5.2, 5.5 |
| `41338f75` | `prepare_for`, faster failure detection | 75 s | 394, 392, 382 | 742, 789, 857 | 5.8, 5.6, 5.6 |
| `e00f8cf0` | The next epoch's placeholder is reserved early | 180 s | 385, 387, 383 | 745, 821, 727 | 5.2, 5.4, 5.3 |
| `82b54651` | Failed placeholders are requested again; the simulator prepares substitutes | 180 s | 396, 390, 385 | 691, 689, 763 | 5.7, 5.8, 5.4 |

Each row has other commits too, so these are not the gains of single changes. [The detours](detours.md) has those, in virtual time.

## What makes the tail

Most seconds have a p99 of 570 to 650 ms. The slow ones are the last three of each epoch, and some in its first seven.

- The workload gives each phone exactly 20 messages per epoch. A lost id therefore leaves a later message without quota, and the simulator gives that
  to another phone. About 0.8% of the schedule finds no sender at all.
- **The last row includes a change of the simulator.** It chose such a substitute at the send, so the message was unprepared although
  `prepared_share` was 1. It now chooses 2 s earlier. The epoch's last seconds are still at 1.1 to 1.6 s, so that was not their main cause.
- A broadcast has 2,000 subscribers, so one message is 0.26% of a run's deliveries. A few slow ones decide the p99, which explains its spread.
- Guesses, not traced: a busy phone has more messages in preparation than its four placeholders, and a phone that has just returned has none.

## Against 0.3.0

[The side-by-side runs](earlier-figures.md#reservations) of `4dc2728b` miss the goal in two of three. They also show two costs: 19% more relay CPU
time, and a slowest delivery of 25 to 29 s instead of 2 s. Those messages probably wait for the next epoch after a lost id. [A later entry](lost-placeholders.md) has the trace.
