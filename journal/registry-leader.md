# Not believing the registry's leader

## Problem

One committed order to cut, dated a year ahead, stopped the chain for good: times never decrease, and nobody signs a future
one. A wrong genesis digest stopped every state machine. Reading the other commands showed more of the kind: the leader alone
stated the confirmed and the signed height, dropped relays, and could answer through every follower without committing.
With three replicas reachable, the median of the clocks was that of two fast ones.

## The order to cut

| Option | Verdict |
|---|---|
| Limit the step from the previous checkpoint | Repeated steps reach any time, and an outage needs a large one. Not built. |
| Followers refuse to append a future order | A slow clock then stops a follower's replication, and an entry can also arrive through recovery. Not built. |
| The order carries signed observations, and the state machine takes what three replicas reach | Chosen. It is deterministic, and covers the heights and dead relays too. By calculation it adds 400 bytes and five signature checks to each cut. |

Refusing an unsupported order was the first idea, but recovery derives a log's height from its number of cuts. Such an order
makes a checkpoint that advances nothing. Old logs must replay, so the old commands hold until the first attested cut. That
leaves one hole: the first leader of a new or just upgraded network.

## A leader without progress

One follower that ignores the leader on its own suspicion falls behind, which confirms the suspicion. So suspicions travel in
heartbeats, and it takes two. At first two lagging followers could depose a healthy leader; one that is behind the majority's
height now does not complain.

A timeout on commits cannot find a stalled disk quickly, because the registry must work at round trips of 2 s. The leader
probes its own Raft task instead, and reports itself. If every disk is slow that would never end, so a follower that has
stalled recently ignores the report.

A registration that starts with the fault, in the virtual-time cluster of the tests, nine runs each, median (range) in seconds:

| Round trip | Leader crashes | Its disk stalls, monitor off | Its disk stalls, monitor on |
|---|---|---|---|
| 2 ms | 1.0 (0.8 to 1.2) | 6.1 (6.0 to 6.4) | 1.0 (0.9 to 1.3) |
| 310 ms | 3.7 (3.5 to 3.7) | 9.1 (8.8 to 9.9) | 3.8 (3.6 to 4.0) |

A leader that ignores only some requests took 10.8 s to replace at 310 ms, in one run: 3 s until a second follower is asked,
5.5 s until it complains, and the election. A shorter timeout would depose honest leaders at round trips of 2 s, where no
election can succeed. A leader that sends no appends at all is found after 3 s.
