# Congestion control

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

## Result of the local signal

With the IFMA verifier, `overload.toml` on three cores accepts 925 messages/s of 3,000 offered, which is 86% of the best
10 s of the same run; the goal was 90%. The rest probably goes to forwarding and refusing retries, which was not profiled.
Recovery took 24 s against a goal of 10 s: phones never give up a message, so the network must first carry the 20,000
that it had refused.

## Limit of the local signal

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

## Finding the collapse

Per-second counters of all relays during `overload.toml` (nine relays on three cores) showed three things that the report
does not:

- Refusals rose to 13,000 a second and stayed there, because every queued message had its own timer.
- Phones then gave up their proxies and redialed at 8,000 connections a second for 40 s. The gate shed 97% of them.
- The relays' main threads took 195% of the three cores and the verifiers 75%, against 150% and 130% before.

That explained a loss of 40%, but not the collapse to 2 acceptances a second that 80 relays on separate machines had shown.
It appeared on one machine once all traffic passed one token bucket of 150 Mbit/s with a 2 s buffer, in a network
namespace: 3,000 phones offered 1,500 messages/s, three times what the link carries, and acceptance was zero from the
eighth second of the load until the run ended, 20 s after it. No relay's CPU was busy, so the local signal never fired.
Counting the phones' frames showed what filled the link:

| Frames from phones, per second | Before the load | Collapsed |
|---|---|---|
| Publish retries and hedges | 0 | 1,200 to 4,900 |
| Subscriptions | 100 | 3,600 at the onset, then 700 to 2,900 |
| Requests for a view | 3 | 3,500 to 6,100 |

Each was a reasonable answer to one failed relay. When every path is slow they are the load. A late probe moved
subscriptions to a proxy that was just as late, and a late pong ended all streams to a peer, whose phones asked for views.

## Changes

One run each. The small runs used nine relays on two or three cores of a busy 32-vCPU machine, so they differ by more
than 10% from minute to minute, and other work on the cost per message landed between them.

| Change | Its own effect |
|---|---|
| Vote latency as the signal; one backlog delay for the whole phone; retries after new messages | No reconnections, and 1,000 refusals a second after the load. With a 60 ms target, two cores carried only about 330 messages/s: sharing a core among four relays uses up that delay, and small batches are expensive |
| A target of 120 ms, and a reserve of 25% for new messages | Three cores: 1,100/s at three times the capacity, 1,250/s while draining. New messages were accepted at once after the load, but at a p99 of 1.25 s against 0.64 s |
| A second window for retries, with a 50 ms target, instead of the reserve | New messages' p99 0.85 s while draining. The backlog drains half as fast |
| All failing retries share the backlog's delay; a proxy is stalled only beside a faster one; views have a sustained rate | Behind the token bucket: acceptance dips to 11/s at the onset, then reaches 440/s under load and 520/s after it, instead of zero. These three were not measured apart |
| A peer's timeout grows with its recent queue delay | Not measured alone |
| After a refusal, the next 3 s of messages join the backlog unsent and without a proof; the retry target is 70 ms | Nine relays on separate machines, best rate 3,900/s: 2,900/s at 13,500 offered before, 3,850/s at 12,000 after. The price: at 3,500 offered, about a tenth of the messages wait for the end of the load |

- **Not built: a window at the proxy.** With the phones' backlog paced, a relay at the peak refuses at most 150 retries a
  second, at two frames between relays each. A second controller would have let one member's stuck requests delay others.
- **Wrong guess: that a longer hedge delay was the cure** (above). Hedges now have low priority, so overload refuses them first.
- **Wrong guess: that "normal after 10 s" needs the backlog gone.** Ten seconds at three times the capacity leave twenty
  seconds of work, and phones never drop a message. What can be normal is new messages. The order of service is therefore
  newest first across classes, and a refused message may wait until the overload is over.
- The registry had its own version of this. After a partition, every phone that had waited to register came to the
  replicas on its side, which were behind and could not answer, but verified each voucher first. They now refuse at once.

## Result

`overload.toml` with its rates unchanged, the nine relays on three cores:

| Commit | The rest of the machine | Accepted at 5,400 offered | Best 10 s | Share |
|---|---|---|---|---|
| `736dc97` | A build | 1,269/s | 1,519/s | 84% |
| `257c1bd` | The fault check, on the same cores | 1,021/s | 1,148/s | 89% |
| `257c1bd` | Idle | 1,592/s | 1,632/s | 98% |

In the last run refusals stay at 2,500 to 4,700 a second, and no phone reconnects. The main threads take two thirds of the relays' CPU time
and the verifiers a quarter, at the capacity and at three times it alike.

What it costs: the first step, from 300 to 1,500 offered, already refuses messages while the windows grow, and those wait up to
61 s, because the load after it leaves the backlog nothing.

## Refusals at the phone, starvation and the drain

Four things were open. Nobody had timed a refusal at the phone, and an application could not see one. New messages had a p99 of
0.9 to 1.0 s while the backlog drained. The share fell to 84% beside other work. And a refused message could starve.

`network.shared_cores` replaced moving processes by hand, and keeps the phones off the relays' cores. All runs below are single runs
on a machine with other builds, where the capacity of three cores varied twofold, so only large differences mean anything.

**The state in the API.** A new `SendState` would have ended every loop of the form "while pending". The deferral is therefore a flag beside
the state, stored in the database so that other processes see it.

**A wrong start.** Giving retries their own class and a quarter of the window made things worse: 290 to 350 accepted per second,
against about 850 for the previous release at the same moment. Per-second counters showed five to six verifications per message
against two. The cheap route, the attester and the batch intervals all started at 700 writes per second. A slow CPU was saturated below
that rate, and so never got to the mode in which it carries three times as much. The previous release had only just crossed the threshold.
That probably explains the low shares beside other work, and the refusals at a step within the capacity.

| Change | Effect |
|---|---|
| Congestion counts as load in the pacer; hedges keep 2 attempts instead of 8; the tree requests of [tree-service.md](tree-service.md) | 1,500 offered: 353 to 886 accepted per second. 5,400 offered: 287 to 741 |
| Congestion counts as 3,200 writes per second instead of 1,100 | Best 10 s 1,096 against 953, and 757 against 689 on another machine. 2,200 was taken |
| The backoff quadruples and survives one acceptance; hedges wait 2 s after a refusal; the newest request first. Not measured apart | While draining, about 1.5 refusals per acceptance instead of 5.5, with the retry target at 50 ms instead of 30 and 3,600 phones instead of 6,000 |
| A congested window keeps a quarter of its margin | The vote delay at the onset peaked at 130 ms instead of 378, and phones no longer reconnected then |
| Waiting retries count as 600 writes per second | The drain ran at 508 against 404 per second |

The retries' target delay trades the drain against new messages' latency:

| Target | Drain | New messages' p99, against that before the load |
|---|---|---|
| 30 ms, before waiting retries were paced | 260 to 285 per second, the smallest windows | 730 to 815 ms, against 950 to 1,200 at 300 per second |
| 35 ms (chosen) | 420 per second | 685 against 675 ms |
| 50 ms | 510 per second | About 850 against 720 ms, apart from an epoch boundary |

The backlog now takes about twice as long to drain as with the previous 70 ms. That is the price of a normal latency.

- **Missed: an answer within 1 s for accepted messages.** Refusals have a p99 of 0.55 s, but an acceptance under overload takes the
  usual 0.65 s plus the cheap route and two queues of 120 ms. A target of 90 ms gave 992 ms, and 550 accepted per second against about 670.
- **Wrong guess: that the wait in the coordinator's queue caused that.** Opening the newest request first left the p99 at about 1,080 ms.
- **The simulator distorts epoch boundaries.** Thousands of phones compute their 20 nullifiers at once on a few cores, and the generator
  stalled for up to 1 s with 11 cores. With 27 it stalled for 0.1 s.
- **Open:** the runs with 6,000 phones and 7,148 offered carried about 1,450 per second, and one with 3,600 phones and 3,929 offered
  carried 2,080, minutes apart. Its twin carried 1,343, so the machine explains some of that. The cost of more phones and refusals
  may explain the rest; a share that is taken within one run does not show it.
- **Not rerun:** the peak on starved relays, where one message took 34 s. A refused hedge used to put its message into the backlog, and
  retries competed with hedges for eight attempts. Both are gone, but that they were the cause is inferred.
