# Service in a cut-off zone, and the backlog after it

## Problem

With Europe cut off, two phones in Europe could not exchange a message. Cells had given the zone a quorum for some of each
member's ids, but a phone sent nothing, and a coordinator asked for no vote, unless four of the tag's seven stores were
reachable. A zone holds one to three.

## Sending

A coordinator now votes when one store is reachable. An entry store that cannot get four receipts returns those that it has, as
`PartlyStored`. The phone notes that on disk, ends the attempt, and repeats the message when its view shows four stores.

| Question | Choice | Alternative, and why not |
|---|---|---|
| How is a partial result sent? | As a reply of its own | An `Accepted` with fewer receipts lets one careless reader call it accepted. |
| How many receipts stop the sender? | Two, or that of the only reachable store | With one, a coordinator that is also a store could sign alone, and hold the message back until the heal. |
| Who decides that the rest is unreachable? | The coordinator and the phone, each by its own view | On the entry store's word, a liar could turn any acceptance into a wait. |
| Who completes the message? | The sender, under the same id within the epoch and under a new one later | Stores of the other side may have sealed and completed the epoch, and their readers never ask again. |
| Who gets the ids after the heal? | All repeats if the quota covers them. Otherwise eight stay free for new messages until the epoch's last seconds | Oldest first blocks a member with 60 repeats for three minutes. |

Three other rules would each have ended the service during a long cut, and were found by reading:

- The quota counted every pending message, so a `send` that requires quota would have failed from the 21st.
- The sender held 128 messages of a size class, which eight ids per epoch fill in 16 minutes.
- After the heal every repeat has a stale root, and each refusal discarded the newly fetched path again.

Roots, time, admission and subscriptions needed no change: a root is stale only once it has a successor.

## Catch-up overloaded the stores

The first run of `zone-cuts.toml` (24 relays, a debug build, 32 cores at a load average of 100) delivered 5,954 of 7,074 cut-off
deliveries within 2 s, or 84%. But the median acceptance took 3 to 6 s around the first heal, and 30 registrations missed P1.

**Wrong guess: the burst of repeats.** A heal in virtual time, with 800 phones, left new messages' latency unchanged. And the
slowdown had begun 19 s *before* the heal. The phones' logs showed over 11,000 reads refused as overload in 20 s. With fewer than
five stores, no epoch completes. All phones gave up their subscriptions exactly 30 s after the seal, and then read every hole from
every reachable store every 5 to 10 s, with one more epoch each minute.

| Change | Effect |
|---|---|
| If the view shows too few stores, a subscription waits 80 to 140 s longer | The fanout's listings serve all its phones, and a cut of two minutes needs few reads |
| Such a hole is read from two stores, and again only when a relay returns or after 2 to 4 minutes | A view every 4 s replaces the rounds |

The second also fixed a late delivery. A round used the view of the round before it, so a phone could need two retries to
notice the heal: seed 26 of `selkie-dst --zone-cut` missed the 10 s.

## Results

One run each, with simulated proofs. The runs on one machine used a debug build at a load average of about 100. Those after the
change to catch-up also had a higher scheduling priority and the faster failover, so the gain is not that change's alone.

| Run | Result |
|---|---|
| `zone-cuts.toml`, 80 relays on a cluster | 21,657 of 25,173 cut-off deliveries within 2 s (86%). Each backlog took about 4 s, at an unchanged median for new messages. No violation |
| The same on 24 relays and one machine | 7,191 of 7,831 (92%). The backlogs took 7 and 16 s. No violation |
| `partition.toml`, 9 relays | No violation, and the slowest registration took 3.8 s. Before the change to catch-up, 12 of 99 missed P1, by up to 5.4 s |
| `selkie-dst --zone-cut`, seeds 2 to 33 | 1,532 of 1,533 deliveries with a usable id and a store within 2 s, all 895 catch-ups, and all 1,536 deliveries within 10 s of the heal |

The late delivery (seed 15) was sent 2 s into the cut. In earlier traces of such seeds, the phone took 1 to 4 s to reach a proxy on its side.
Seed 28 exposed a gap in the oracle: it saw certificates only in writes, and a coordinator that is the only store sends none.

## The backlog

On real relays a vote arrives 25 to 40 ms later than the fastest at half of the capacity, because it waits for the slots of two
batches. The retries' window had a target of 35 ms, and stayed at 8 to 10 attempts. A backlog drained at about half of the best rate.

Runs of `overload.toml` with other settings were useless on the busy machine: one lost three quarters of its rate to a starved
generator. The table is therefore from a **model**: nine real relay state machines and 600 phones in virtual time, where a relay
sends one packet in 0.6 ms. That carries about 243 messages per second. It was offered 1,000 for 6 s, then 40. New messages had a
p99 of 457 ms before the load. One run each.

| Target, ms | Longest backoff, s | Other | Share of the spare capacity, before the tail | Backlog gone after, s | New messages' p99 in a typical second, ms |
|---|---|---|---|---|---|
| 35 | 8 | As before | 84% | 35 | 525 |
| 50 | 8 | | 87% | 33 | 565 |
| **50** | **5** | | **90%** | **32** | **580** |
| 50 | 4 | | 91% | 31 | 585 |
| 50 | 4 | Retries wait 800 ms for room | 87% | 30 | 570 |
| 60 | 8 | | 89% | 33 | 600 |
| 45 | 4 | The same wait, and a window of at least 16 | 94% | 29 | 740 |
| 120 | 4 | The same wait | 98% | 29 | 910 |

A backoff of 4 s sends more requests under a lasting overload than the client's tests allow, so 5 s was taken. The model has no
wake-up interval and no gain from larger batches, which is why 35 ms looks better here than on real relays.
**Missed:** no setting leaves new messages their latency. They share queues with the retries, and pay about 30%.

**Missed on real relays too.** `overload.toml --scale 0.4` accepted 1,616 per second under the load, or 96% of its best 10 s. But in the
next periods of 5 s it drained at 65%, 49% and 23% of that best. The cause was not measured; the machine's other processes delay votes too.

Concentrated coordinators need no other window. One of 150 has about 60 attempts under way at the peak and 300 at five times the
peak, against a margin of 128 and a maximum of 2,048. A larger minimum only costs latency, as above. The tag limiter divides by the
number of coordinators. On 80 real relays, 20,000 offered messages per second gave 16,700 accepted, or 92% of the best 10 s.
That run preceded these changes and the faster failover. One with both fell to 2,200 per second, with slow reconnections.
