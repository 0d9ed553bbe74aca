# Congestion control at the coordinator

## Problem

Every queue was bounded, and the network still collapsed. A coordinator opened requests while fewer than 128 proofs
waited, and on a slow relay such a batch outlasted the hedge timers. Coordinators then asked all eight validators, phones
tried further coordinators, and attempts timed out after their work was done: 41,107 verifications for 862 accepted
messages. The backlog of retries kept it there after the load had ended.

## Options

Nine relays on two shared cores of a busy AMD EPYC virtual machine, portable verifier, world latencies, 400 messages/s
offered for 20 s. One run each.

| Signal that shrinks the window of attempts | Accepted per second under overload |
|---|---|
| Bursts of events over 15 ms; at least 24 attempts | 11 to 18 |
| Event batches over 20 ms or proof batches over 60 ms; at least 4 attempts | 120 to 183 |

Without any window, a similar run (three cores, 1,000/s offered) fell to 6 to 17 per second, but its load generator was
starved too.

The first guess was that the main thread is the bottleneck and that 24 attempts are always harmless. Both were wrong
for a relay that carries 17 messages per second: the proof thread was the bottleneck, and 24 attempts are over a second
of work.

A window driven by each attempt's latency was considered and not built. Slow disks or one slow neighbour would shrink it
without any congestion, and the round-trip estimates that it must subtract rise with the load.

## Result

With the IFMA verifier, `overload.toml` on three cores accepts 925 messages/s of 3,000 offered, which is 86% of the best
10 s of the same run; the goal was 90%. The rest probably goes to forwarding and refusing retries, which was not profiled.
Recovery took 24 s against a goal of 10 s: phones never give up a message, so the network must first carry the 20,000
that it had refused.

## Limit

The signal is local. It stands for the network because groups spread load evenly. A relay that is much slower than its
neighbours stops coordinating, but they still ask it for votes and hedge around it.
