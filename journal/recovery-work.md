# The work after a lost provider

## Problem

On separate machines, `volunteers.toml --scale 0.03` has 30 unequal relays, 33,000 phones and 900 messages/s. After two large relays were wiped,
the p50 was 5 to 10 s for 16 s, and the p99 stayed over 1 s for 35 s. The goal is 10 s. Nothing was lost.

A profile of a second run (`8d568b1b`) has 13,177 samples in 8 s before the loss, and 31,605 in 8 s after it:

| Work | Before | After |
|---|---|---|
| Stores register prefixes, of which over half verifies inboxes' signatures | 8 | 4,492 |
| Fanouts look for a subscription to end, because their share at a store is full | 2 | 1,736 |
| Fanouts maintain their sets of unused prefixes | 31 | 1,678 |
| Stores open reads | 38 | 548 |
| Accepted connections, not samples | 992 | 76,041 |

## The model

`crates/selkie-dst/tests/failover/recovery.rs` runs that load divided by 40, on cores and links divided by 40: 824 phones with 13 channels and an
inbox, 22 messages/s, and four returns a second that each read ten epochs. `WorkMeter` gives each kind of work a fixed, estimated price. The median relay is
then a quarter busy, and the busiest half. It loses the second and third busiest relay in second 38 of an epoch, as the real run did.

The model collapsed at once. Its first version also lost pongs, because the harness handled each burst in order. A burst now spends 10 ms on data frames, and
control frames overtake the rest, as in the runtime. Counts by cause then showed the loop:

1. In the first second, 30% of the phones lose a proxy and dial another. A third subscribe again, for up to three epochs, and those with a lost witness read a whole epoch.
2. Busy proxies answer probes late, so phones move all their requests, 125 to 200 a second. Busy fanouts then miss their confirmations, 100 a second.
3. Small relays' links fill, and they are marked. Each proxy alerts all its phones, and each phone asks all its proxies: 2,800 views in one second, for each mark.
4. Each phone's failover budget allows one such move in 10 s, which is six times its usual rate of subscriptions. That sustains the overload.

The model has no messages to inboxes, and no limit on handshakes. Its queues and shares have their full sizes, so it never fills a share, and its coordinators refuse too late.

## Changes

The counts are of 200 phones without CPU time, each with that one change switched off and on. The times are the model's, one run each, and include the postponed reads that were not kept.

| Change | Count | Model: slowest p99, and last second over 1 s |
|---|---|---|
| A lost spare proxy is replaced after 2 to 30 s if several relays are lost, and otherwise after 1 to 4 s, unless the phone sends | Dials in the first second: 81 to 0. Views: 319 to 222 | 3.6 to 2.0 s; second 7 to 5 |
| The fanout of a future or closed epoch is replaced at a random time | Subscriptions in the first second: 79 to 60 | 2.2 to 2.0 s; the same |
| A silent proxy loses only the fanouts that can have messages | Subscriptions in a pause of 2 s: 86 to 49 | Not measured alone |
| A mark's alert names its checkpoint, and the phone asks one proxy | Views for one mark: 824 to 236 | None: the recovered model has no mark |
| A proxy alerts an eighth of its phones a second | Not measured alone | |
| A store verifies an inbox's signature when it first has a message to report | Verifications for 20 inboxes, of which one gets messages: 20 to 1 | Below |
| Shares are twice as large from 18 relays on | By calculation, a share was full at 150,000 tags. The fanout's own limit of 262,144 now comes first, and ends no other subscription. | Outside the model |
| Unused prefixes are appended to a list, and filtered when they are released | A new subscription saves seven set operations for each tag | Outside the model |

| p99 in the model, in seconds after the loss | 0 | 2 | 5 | 10 | 15 | Under 1 s from |
|---|---|---|---|---|---|---|
| Second 38 of the epoch, without the phone's changes | 19.7 | 18.6 | 15.6 | 12.7 | 5.9 | Never |
| With them | 6.1 | 4.8 | 4.8 | 1.9 | 0.8 | 14 |
| With them, seed 2 | 2.9 | 1.7 | 0.8 | 0.9 | 0.7 | 4 |
| Second 50 | 3.1 | 2.4 | 0.8 | 0.7 | 0.6 | 9 |
| Second 50, seed 2 | 2.9 | 2.1 | 2.0 | 0.9 | 0.7 | 7 |
| Second 20 | 3.6 | 4.7 | 3.9 | 2.0 | 0.6 | 13 |
| Second 5 | 15.9 | 10.3 | 14.7 | 11.3 | 5.5 | Never |

The first and last rows fall only because the model lifts its limits after 20 s. It runs near its capacity, so small changes move a row by seconds: the second
recovered in second 10 with the version before. The test pins second 50, which was chosen after these runs.

With the first two changes, the postponed reads and every signature verified, the p99 was
over 1 s until second 15, against 5 with none verified. The real load lies between: about half of its inboxes get a message in an epoch, and all seven stores verify
a registration that has a replay. Verifying them also caused a spike in second 52 of every epoch, when the fanouts send their last batches.

The new random draws changed the course of `every_relay_restarts`, whose seed 1 then showed an older bug. A placeholder's request had failed at a proxy that was still linking to its peers.
That proxy's outdated view then ruled it out for a minute, no other could carry the request, and the message waited for that id. Such a placeholder is now deferred.

## Not kept

| Option | Objection |
|---|---|
| A witness that is lost after the freeze causes its reads only after 5 to 30 s | Built, and [later kept for several losses](#a-loss-in-any-second-of-an-epoch). It took the reads of the first 4 s from 202 to 0, and the slowest p99 from 3.7 to 2.0 s. But a withheld message then misses its promised time, which a fault test showed. |
| One delay for every lost proxy | Up to 30 s broke the test that a phone has all its proxies 5 s after a relay's crash. With up to 4 s, three of six runs of the model took over 15 s, instead of one. |
| Reads wait 2 and 6 s longer before their third and fourth wave | Built. The first guess was that reads are the load, but this changed no latency. |
| No new views after the loss of an unused proxy | Built. It saved 8% of the first second's views. |
| Shares by the fanout's weight | A relay that overstates its weight would get more of each store's memory. |

## A loss in any second of an epoch

The model above overprices what a fault multiplies. At a fortieth of the load, reservations and registrations have no batches, and one handshake stalls a relay for 48 ms.
Three changes together made almost no difference in it at first. The runs below divide by 10 instead: 3,300 phones, and two minutes of CPU time each. Prints at each dial,
publish request and failed subscription gave the causes:

- In the first second, subscriptions and registrations precede the votes in the input queues. Late placeholders are then hedged and replaced, and the requests rise to four times their rate.
- Until second 15, the ended epoch has up to two thirds of the moved subscriptions, and almost no messages.
- The views and registrations fill a 20 Mbit/s link for two seconds. Its mark then moves 500 phones to three neighbors, which makes a second wave in seconds 5 to 10.
- In seconds 30 to 39, a third of the phones lose a witness of the frozen epoch, and read it at once: 2,700 reads a second instead of 500.

Each cell has the slowest p99 and the second from which it stays under 1 s, in one run. The seeds differ in the relays' sizes.

| Loss in second 5. Each row adds a change. | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Before | 6.9 s, 12 | 3.3 s, 13 | |
| In a backlog, readers' frames get half of the time | | 3.7 s, 13 | 11.2 s, never |
| The ended epoch's fanouts are replaced within 10 s | 2.0 s, 5 | 2.9 s, 11 | |
| Within 6 s, and no marks for 9 s after a loss (kept) | 2.0 s, 6 | 2.8 s, 5 | 11.4 s, 17 |
| Regions with a seventh of the weight are hubs for fanouts (not kept) | | The same hubs | 11.3 s, 15 |
| A stalled proxy keeps the ended epoch (not kept) | | 2.5 s, 5 | 8.4 s, 12 |

The last two gained only in a seed that misses anyway. One lengthens some paths, and the other would leave a cut-off proxy with an epoch that still has retries. The first change
gained nothing alone in seed 2, and the second was not run without it. A strict priority for messages was not built, because an overload of messages would then starve the subscriptions.

| With the kept changes | Second 20 | Second 35 | Second 35, and a lost witness's reads wait (kept) | Second 50 |
|---|---|---|---|---|
| Seed 1 | 2.6 s, 5 | 4.3 s, 11 | 4.4 s, 11 | 2.6 s, 7 |
| Seed 2 | 2.8 s, 12 | 6.6 s, 12 | 1.9 s, 12 | 3.3 s, 14 |

The reads wait only if the view shows several losses and the fanout has served the epoch, so one lost witness still exposes a withheld message in the same time. A lying fanout gains nothing:
it could always get that delay by failing after the close. Of 200 phones' reads, 167 instead of 820 are in the first 4 s. In the coarse model, second 5 now recovers in 13 s.

On separate machines, `volunteers.toml --scale 0.03` with the loss in second 5 recovered in 3 s even before these changes, at `1227398d` with a faster search for proxies. So the fine model is pessimistic too.

## Reservations at the end of an epoch

At `f62bffe8` the coarse model's loss in second 50 had a p99 of 1,313 ms in its tenth second, which is the first of the next epoch. None of the three slow messages waited for a dial:

- Two were prepared 0.2 and 0.3 s before the epoch's end. Their proofs were finished after it, when an id gets no placeholder any more. They took that id and waited for its
  reservation, although the new epoch had an id with both. While the view shows several losses, a message now prefers that one.
- The third had a busy coordinator. From second 50 to 59, the phones sent 155 hedges for 450 placeholders, and relays got three times the usual publish requests.
  While the view shows several losses, a placeholder's hedge now waits twice as long. A message waits for its placeholder until that hedge, so a silent coordinator can then cost it one more hedge delay.

| p99 in second 10 after the loss, in ms, one run each | Seed 1 | 2 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|
| Before | 1,313 | 853 | 1,061 | 908 | 706 | 1,206 |
| The id with a placeholder | 1,010 | 685 | 732 | 706 | 706 | 1,203 |
| And later hedges (kept) | 861 | 654 | 708 | 691 | 784 | 887 |
| And no early placeholder for the next epoch (not kept) | 946 | 977 | 1,030 | 1,122 | 1,359 | 933 |

These runs had the first change at all times. Seed 3 was not run. Seed 6 has 1.6 s in second 15 with and without the changes, which was not traced.

## Misses

| Miss | Cause | Next step |
|---|---|---|
| For up to 30 s after the loss of a proxy while several relays are down, a phone's first message can wait for a dial. That keeps seed 2's p99 at 1.0 to 1.1 s until second 13 after a loss in second 50. | The postponed replacement. `prepare` ends the wait, but the model's is only 1 s ahead, and a distant dial takes longer. | Replace at once if the other proxies leave many groups uncovered. |
| Four of the fine model's eight losses take 11 to 14 s, with no p99 over 1.3 s from second 10 on. Two tests expect this failure. | Not traced for seconds 20 and 35. A probe that is late moves 300 subscriptions a second in the first three. | Let a busy proxy answer probes before it accepts connections. |
| Seed 3 takes 17 s. | One relay of 20 Mbit/s uses two thirds of its core and 90% of its link before the loss, and six tenths of the phones lose a proxy. | Find what draws that relay so often. |
| A fanout in a hub has up to a quarter of an epoch's subscriptions among 30 relays. | Half of the relays are second hops, and coordinators are mostly skipped. | Wider hubs gain a fifth at most. |
| In the real run, the p99 outside the faults was 910 ms instead of 700, and one relay used 85% of its core. | Its hosts took much of the machines' time. Four fifths of its 547 deferrals were in or just after an epoch's seconds 58 to 4, of phones that deferred at once, probably after a refused placeholder. | Log who refuses those. |
| An overstated link can be 80% full without a mark. | It answers on time, and nothing measures it. | See [the weights](weights.md). |

## Reverted, and applied again

On separate machines, [`1a051f88` recovered in 4 s instead of 27](where-the-time-goes.md#the-providers-loss-again-at-1a051f88). But it changes the draws of two fault tests that had
little margin, and both failed. Its changes of the phone and the proxy were therefore reverted for a while.
These attempts to give the tests their margin did not suffice:

| Test | With `1a051f88` | Attempt | Result |
|---|---|---|---|
| Zone cut, seed 411 | 2,068 ms of 2,000. The fanout had the message in its own store, but delivered it 440 ms later. | A store announces to its own relay's fanout at once, instead of within 500 ms | Passes |
| `backlog_uses_the_spare_capacity…` | Seed 13 has 771 ms of 757; the mean is 681 | That, and the fanout fetches from its own store without the 200 ms | Seeds 1 and 20 miss |
| | | The announcement, and a target delay of 35 ms for retries instead of 50 | The mean is 645, at a utilization of 91% instead of 96. Seed 20 has 746 of 738. |
| | | That, and 50 ms for hedges instead of 70 | Seed 20 has 785. |
| | | 32 ms for retries | All p99s pass, but seed 12 fails an assertion. |

Further constants would have fitted the seeds, and the traces showed that the queues were not the cause. Five of seed 20's six slowest messages were sent in the first 250 ms of the
measured period, and their reservations left up to 1.2 s after their `prepare`. The overload had made each phone defer four or more placeholders for 5 s, which is all that an epoch may risk.
A new call to `prepare` could then neither take another id nor use one of those. It now ends the oldest deferral. The commit is applied again with that and the announcement.

| New messages' p99 while the backlog drains, 20 seeds | Mean | Worst | Least margin to the limit |
|---|---|---|---|
| With the announcement | 686 ms | 776 ms | 38 ms over it |
| And `prepare` ends a deferral | 667 ms | 720 ms | 22 ms |
| The same after other changes of the coordinator | 684 ms | 771 ms | 15 ms over it |
| And the end of shedding wakes the phone for its placeholder | 675 ms | 734 ms | 4 ms |
| And retries have a target delay of 40 ms instead of 50 | 652 ms | 706 ms | 32 ms |
| The same after the change of refused placeholders | 660 ms | 741 ms | 15 ms |

In the traces, the other slow messages left at once, and only queued. A message passes about five queues, so a target of 50 ms allowed all of the 250 ms that the limit adds.
The lower target takes the busiest relay's utilization from 96% to 93%, and to 90% in the worst seed, where the test demands 85%. On real processes it was not measured:
[earlier runs](overload.md#refusals-at-the-phone-starvation-and-the-drain) drained 420 messages a second at 35 ms, and 510 at 50.
