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
recovered in second 10 with the version before. The test pins second 50, which was chosen after these runs. The real network has not been run with these changes.

With the first two changes, the postponed reads and every signature verified, the p99 was
over 1 s until second 15, against 5 with none verified. The real load lies between: about half of its inboxes get a message in an epoch, and all seven stores verify
a registration that has a replay. Verifying them also caused a spike in second 52 of every epoch, when the fanouts send their last batches.

The new random draws changed the course of `every_relay_restarts`, whose seed 1 then showed an older bug. A placeholder's request had failed at a proxy that was still linking to its peers.
That proxy's outdated view then ruled it out for a minute, no other could carry the request, and the message waited for that id. Such a placeholder is now deferred.

## Not kept

| Option | Objection |
|---|---|
| A witness that is lost after the freeze causes its reads only after 5 to 30 s | Built. It took the reads of the first 4 s from 202 to 0, and the slowest p99 from 3.7 to 2.0 s. But a withheld message then misses its promised time, which a fault test showed. |
| One delay for every lost proxy | Up to 30 s broke the test that a phone has all its proxies 5 s after a relay's crash. With up to 4 s, three of six runs of the model took over 15 s, instead of one. |
| Reads wait 2 and 6 s longer before their third and fourth wave | Built. The first guess was that reads are the load, but this changed no latency. |
| No new views after the loss of an unused proxy | Built. It saved 8% of the first second's views. |
| Reads last in the relay's input queue | Not built, because reads are 2% of the profile. |
| Shares by the fanout's weight | A relay that overstates its weight would get more of each store's memory. |

## Misses

| Miss | Cause | Next step |
|---|---|---|
| For up to 30 s after the loss of a proxy while several relays are down, a phone's first unprepared message can wait for a dial. | The postponed replacement. `prepare` ends the wait. | Replace at once if the other proxies leave many groups uncovered. |
| A loss in an epoch's first 40 s can take 13 to over 20 s. A test expects this failure. | Until second 15, two epochs can have messages, so twice as many subscriptions move at once. Until second 30, the last epoch's have to move before the freeze, and until second 39 they turn into reads. | Spread the ended epoch's fanouts from second 3 on, and have one store replay instead of seven. |
| With 1.5 times the prices, or with seed 3, the model still collapsed, before the change for silent proxies. | The busiest relays were at 75 to 95% before the loss. Missed confirmations then sustain the overload, and so do hedges, at up to five times the usual rate of requests. | Let a busy fanout confirm before it opens the request, and let coordinators count the wait in the input queue. |
| Relays give texts no priority over subscriptions and reads. | The input queue has one class of data frames. | A second class for registrations and reads |
| One fanout of the real run had at least 150,000 tags, a fifth of all. | Draws are by weight, but only within the hubs, and mostly among their relays that do not coordinate. | Add regions to the hubs until those have enough weight. |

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
