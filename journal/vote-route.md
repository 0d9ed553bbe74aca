# The route of votes

This is the decision of 0.1.0. [Cells](cells.md) have since replaced the direct route.

## Problem

A message cannot be delivered before some store has its certificate. If the votes return to the coordinator, the path is
coordinator, validator, coordinator, store. If they go straight to the stores, it has one long hop less, but a message
takes 35 vote frames instead of 4, and every store verifies the votes one by one.

## Model

Propagation alone, on `workloads/world-rtt.csv` with 400 relays, 40,000 samples each:

| Route | Pusher | Validators asked | p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| Through the coordinator | Nearest the fanout | 4 | 290 | 525 |
| Direct | Nearest the fanout | 4 | 245 | 393 |
| Direct | The two nearest | 4 | 243 | 388 |
| Direct | Nearest the fanout | 5 | 233 | 380 |
| Direct | Nearest the fanout | 7 | 230 | 378 |

A second pusher or a fifth validator gains 5 to 13 ms for a second copy of each body or a sixth verification. Neither was
built.

## Measurement

Commit `5ecc40f` sends every vote back to the coordinator. [The runs](scale.md#vote-routes) agree with the model: the
direct route is 100 ms faster at p99, and costs 7% more CPU and about 17% more bandwidth at the busiest relay.

## Decision

The coordinator chooses for each message. It uses the direct route if the farthest validator that it needs is 30 ms or
more away and it is not busy. The other route must exist anyway: a store that misses a vote gets the whole certificate
from the coordinator after a timeout.

## Where the rest of the latency goes

The goal was a p99 of 450 ms. `workloads/latency.toml` has 80 relays on one machine, none above 13% of a core, and gives
263 / 406 ms, which is 13 ms above the model at p99. The same number of relays at the peak's load on virtual machines gives
438 to 458 ms, and 400 relays 613 ms. In that run a TCP round trip between two machines took 12 ms at the median before any
simulated latency, and their vCPUs were 86% busy. So the protocol is near its floor, and the miss is queueing in relays and
tunnels; we did not separate the two.
