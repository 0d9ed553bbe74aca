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

## After the cost work

With pacing and faster signatures, the same three cores carried about 1,540 messages/s of 3,000 offered, so that was no
longer three times the capacity. The workload now offers 5,400.

| Experiment, one run each | Accepted per second under load | Verifications per message |
|---|---|---|
| 3,000 offered | 1,540 | 5.8 |
| The same, with the phone's hedge margin at 600 ms instead of 150 | 1,475 | 5.3 |
| 5,400 offered | 973, or 61% of the best 10 s of that run | 6.2 |

The guess was that phones' hedges are what overload wastes its CPU on. A longer margin did save verifications but gained
nothing, so it was dropped. At 5,400 all 73,794 messages were accepted and delivered in the end, 45 s after the load.
What the relays spend the missing 39% on is not profiled. Refusing a message costs a proxy and a coordinator four frames,
and a phone retries each queued message on its own timer; a back-off for the whole phone, or a refusal at the proxy, is
the next thing to try.
