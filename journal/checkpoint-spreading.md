# Spreading checkpoints and evidence

## Problem

A registration must be usable at 400 relays within seconds, and an offender blocked within 3 s. An update is several
kilobytes at peak, so one sender for all would stall its own votes behind megabytes. A tenth of the relays may be dead,
and one in seven may lie.

## Checkpoints

All figures come from the chain role's test cluster: 400 relays, simulated time, 100 ms on every link, no bandwidth
limit, five checkpoints for each row. The variants were temporary switches. *Dead* is a tenth of the relays and *lying* a
seventh, each with one replica among them; a liar forwards nothing and claims a huge height.

| Design | Relays | Until the last has it | Most copies from one relay |
|---|---|---|---|
| One replica sends to all | Healthy | 100 ms | 403 |
| Fetch only, when a heartbeat shows a greater height | Healthy | 1,875 to 2,450 ms | 33 to 37 |
| Tree, with that fetch as the fallback | Healthy | 300 ms | 12 |
| | Dead | 800 to 1,650 ms | 11 to 15 |
| The same, taking over an unreachable child's children | Dead | 300 ms | 23 to 40 |
| | Lying | 1,550 to 2,750 ms | 13 to 16 |
| The same, and an announcement to 8 random peers (chosen) | Healthy | 300 ms | 20 |
| | Dead | 300 ms | 31 to 48 |
| | Lying | 600 to 700 ms | 20 |

The wrong guess was that heartbeats would cover liars in about a second. They did within 2 s at 70 relays, which is what
the first test checked. At 400, most peers exchange a heartbeat only every 5 s, and a fetch often went to a liar first,
because liars always claim to be ahead. Announcements cost half as many copies again as the tree alone (about 610 in all
for 400 relays), because an announcement can arrive just before the parent's update.

## Who counts as behind

The first plan distrusted a peer for a minute after it failed to deliver a height that it had claimed. On paper that
fails with one liar in each group: 57 liars take turns, and hold a relay back for most of every minute. The rule that was
built has no state. A relay is behind if over a third of its reachable peers say so.

## Evidence

| Design | Until the last of 400 relays blocks the offender |
|---|---|
| Each relay asks a random peer twice a second | 5,500 to 7,675 ms |
| The origin also sends to every relay (chosen) | 125 ms |

A report is about 210 bytes, so sending it to everyone is no burst. The slow exchange stays, for an origin that dies
before a heal.

Evidence cannot be checked without the registry: handed-off shares have no proofs, and any two shares yield a secret.
Charging a report to the peer that passed it on would let a liar fill honest relays' allowances through that exchange. So
the origin signs it, and the allowance is the origin's. One secret costs 0.9 ms of hashing in each epoch (thread CPU time
on a busy AMD EPYC machine), so the hashing runs off the core thread, ordered by each report's rank within its origin.
