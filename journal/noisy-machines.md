# Relays on machines that stall

## Problem

On [virtual machines whose hosts steal CPU time](where-the-time-goes.md), relays were 70% idle and yet 0.4 to 1.2% of the peak's messages were deferred.

`message_cost --stolen-share 0.17` models such machines. Their stolen shares are exponentially distributed, up to 55%. A stall lasts 130 ms times the share on average,
which gives about the links' measured p99 waits, and one in a hundred lasts five times as long. Over a whole epoch on 20 relays, 1.5% of the messages were deferred,
and the p99 was 1.8 s. Only the relays stall, and the model has no marks.

## Causes

A message can be refused as overload by a coordinator's queue, by its queue of reservations, by a second hop's share or throttle, and for a link with 1 s of backlog.
Logs of the refusals showed the first three, in the model and on 80 real relays.

| Cause | Evidence |
|---|---|
| A coordinator took its own stalls for the validators' queues. | In the model nearly all refusals came from the one that lost 55%, with windows of 53 to 85 attempts and of 8 to 41 reservations. On 12 real machines, all 82 came from a relay on the noisiest, which lost 24%. |
| After a stall, requests expired before the flush could start them. | Refusals with 27 attempts under way in a window of 53 |
| A refusal starts a second hop's throttle, which refuses more for 5 s. | 353 of the model's 1,500 refusals, and 106 real ones |
| The phone deferred a message whose hedge was open, and then its next 3 s of messages. | 225 of about 340 deferring refusals in the model. On real relays, 101 of 845 refusals had an open hedge. |
| Late pongs made a relay's links count as slow, which adds 2 s to its hedges. | The two noisiest coordinators for a third to a half of the time. It needs a fifth of the links, so it concerns small networks. |

**Wrong guess: that the phones' backoff makes the slowest messages.** The first retry follows after 0.2 to 0.4 s. The deliveries of 5 s and more stayed when the deferrals had gone.
A phone gives up a placeholder whose proxy is overdue, which happened to 0.3% of the messages. The peak uses every id, so a later message then waits for the next epoch.

## Changes

A relay measures how late its event loop wakes, and its heartbeat has the mean wait that this causes a frame. Its own work does not count. A saturated loop never sleeps, so
under an overload of the CPU the measure decays, and the windows have their usual targets.

These are single runs of 34,000 messages on 20 relays, with the load cut to 34 s, in a development build on a busy machine. Each row includes the earlier ones.

| Change | Deferred | Delivery p50 / p99 / p99.9, ms |
|---|---|---|
| Before | 806 | 441 / 2,218 / 3,665 |
| Requests expire only after the flush has started what it can, and an open hedge serves as the diversion | 143 | 439 / 1,377 / 3,020 |
| Twenty mean waits of the two machines count neither for the windows nor as a slow link | 0 | 433 / 1,159 / 1,765 |
| Voters and entry stores count as five mean waits farther away, and a coordinator that stalls names a substitute with its grants | 0 | **418 / 864 / 1,368** |

With `--noise-seed 1`, which makes other relays the noisiest, the first row was 37 and 428 / 906 / 1,904 ms, and the last 0 and 420 / 837 / 1,292 ms.
The gain therefore depends much on whether the worst machine coordinates. No run had more than 20 relays.

The choice of voters and stores alone, in an earlier variant, took 441 / 1,126 ms to 432 / 1,112. The substitute therefore has most of the last row's gain.

**The substitute** is one of the cell's other two coordinators, drawn at random, if that is 25 ms nearer by this measure. The choice depends on no phone, so it shows nothing about one.
It costs no time, because the reservation precedes the message anyway. A liar can only shed its own share of the messages, and only to those two: a phone ignores any other name, because
the other validators can be too small for that load.

**Under overload** the allowance helps too. Nine relays whose links carry 240 messages/s got 4,000 in 4 s, while the cell's machines stalled for 100 ms in every 300.
They delivered 99% within 22 s, as they do without stalls, and within 36 s without the windows' allowance. Those are two seeds.

A real relay without traffic, which was stopped for 200 ms in every 500 for 20 s, reported 23 ms where the formula gives 35. An idle relay has few timers, and so sees only a part of each stall.

## On real machines

**The changes above gained nothing in `crashes.toml --scale 0.1`.** Both versions ran at once on the same machines, which lost up to 45% of their time, in one run. The p99 was
2,731 ms before and 2,561 after, with 7,988 and 8,918 deferred messages. Most were deferred 2 ms after their send, so the phone was shedding, and each fault or
epoch boundary was followed by about 8 s of that.

A log of `peak.toml --scale 0.15`, which had a p99 of 777 ms and 0.1% deferred, showed that coordinators still refuse in bursts of a second or two, and second hops for the next 5 s.
Three relays on one machine, which lost 38%, made three quarters of the coordinators' refusals. In two bursts that we looked at, the machine lost 50 to 80% of its time, the event loop ran for
about a quarter of it, and the threads in fsync added up to one to three cores' time. The stall meter sees no fsync, which is the likely gap, but the windows were not logged.
The model does not show these bursts, and neither did a crash beside two stalls among 24 relays.

Two amplifiers are gone, whose gain is not measured:

| Amplifier | Change |
|---|---|
| A throttle shares 200 messages/s among all relays, but an honest flow uses only the few second hops near its coordinator. One refusal throttled it for 5 s. | Each refusal adds a share of that time. |
| A placeholder's refusal used up the phone's diversion, and a second one deferred its next 3 s of messages unsent. | Unless a message has been refused too, the phone only pauses its placeholders. |

## What failed, and what was not built

| Option | Result |
|---|---|
| A late vote counts only once its validator's votes have all queued for 400 ms, as in CoDel | It removed the deferrals too. But an overload builds its queue meanwhile: in `backlog_uses_the_spare_capacity_beside_new_messages`, new messages' p99 rose from 0.7 s to 10 s, and with 120 ms to 1.0 and 3.5 s. |
| The attester stays fixed while stalls explain the votes' delay | The noisiest real coordinator had another than its usual attester for 30% of its messages. In the model, with substitutes, that concerned 3% of the votes, and the p99 was 875 ms against 874. Not kept. |
| Reservations wait as long as messages in a burst, not 100 ms | With the two changes above, new messages' p99 in that test rose from 666 and 681 ms to 783 and 755. |
| Marks for machines that stall | Not built. A mark lasts a minute, ends in a halved credit, and there is none at all while over a fifth of the relays are named. |

## What remains

- Phones choose proxies, second hops and fanouts without this measure. A view could carry it, but one proxy could then steer a phone's choices.
- The coordinator's leg and the votes still have 160 ms of the 420 that the deliveries at the p99 wait. Proxies, second hops and fanouts have 250.
- A stall of a disk or of a tunnel is not measured.
- Under an overload of links, a machine that stalls keeps longer queues, by at most 1 s.
