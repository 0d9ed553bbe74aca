# The speed of a repair, and a lost provider

## Problem

A week's data of one store is 71 million messages and 96 GB. By reading the code, its repair took four to five hours on one thread.

## Roofline

| Limit | Messages/s | A week |
|---|---|---|
| One core, five signatures of 45 µs each (estimated from the four to five hours) | 4,400 | 4.5 h |
| 100 Mbit/s | 9,200 | 2.1 h |
| 500 Mbit/s, which needs several cores | 46,000 | 26 min |

We took the thread for the bottleneck, and were wrong. On real processes with world round trips, a wiped store got 97 MB in two minutes, about 7 Mbit/s.
That is 30 hours for a week. The earlier tests had messages of one size, and short or slow links.

## The fetcher's window

`measure_repair_on_fast_links` has mixed sizes and round trips of 120 to 200 ms, in virtual time. The figures are Mbit/s from 20% to 90% of 164 MB.

| Variant | Of 100 | Of 500 | Queue at 100 |
|---|---|---|---|
| Before | 16 | 16 | 36 ms |
| A: count a fetch's messages by the mean size, not the largest | 21 | 22 | 52 ms |
| B: a window of 2 MiB, in requests of a quarter (measured with C) | 50 | 52 | 60 ms |
| A, C and the large window, in one request | 46 | 94 | 86 ms |
| **A and B** | **81** | **126** | 134 ms |
| A, B and C: halve only once for each round trip | 88 | 122 | 122 ms |
| The same, in requests of an eighth | 93 | 136 | 176 ms |

With one large message in a fetch, the next asked for so few that its response never let the window grow. And a request for the whole window waited for
every small one. C gained too little for its state. The harness's 4 ms for each task probably limits the column for 500; we did not check that.

## CPU time and bandwidth

- Old epochs are verified with precomputed tables, on up to eight threads at nice 19. They have their own cache of tables, so a vote never waits for a lock that such a thread holds.
- A priority does nothing against a container's CPU quota. So the threads also wait while the process has used over 80% of `cores`.
- A source reads old messages on a lane of its own, which waits while the send limiter has under half of its burst left. Otherwise a repair
  would saturate a small relay, and cost it its weight.
- Each wait ends after a second, so a busy relay still repairs. At most 64 responses wait for verification or the disk.
- We kept the check of every certificate. Two sources that list an id prove the message, but not the signatures that one of them sends.

The gain of the tables and of the threads was not measured by itself, nor was the pacing under a real quota or a saturated uplink.

## On real processes

Nine relays and 600 phones on four vCPUs of a busy machine, with world round trips and 100 texts/s. A local patch of the simulator stored 300,000 old messages
first. One relay with 190 MB was wiped. Each column is one run.

| | Before | After |
|---|---|---|
| Rate | 7 Mbit/s | 84 Mbit/s, from 10% to 90% |
| Time to 90% | Not reached in 120 s | 20 s |
| Median of each second's delivery p99, before and after the wipe | 560 and 561 ms | 524 and 526 ms |

A week would now take 2.5 hours at that rate, and a handover much less, because it spreads over all relays. Both runs of the new version had one message that took 24 or 50 s.
In the one that we examined, it arrived at the epoch's end, as a sender's does that has lost an id.

## A lost provider

`lost-provider.toml` on 20 relays and the same four vCPUs, before placeholders survived a reconnection. An owner of two relays is wiped, and then a provider of seven.
No run broke a promise, and every message was accepted.

| Phones | Texts/s | The provider | Worst second's p99 | Afterwards |
|---|---|---|---|---|
| 600, skewed | 120 | Returns after 30 s | 33 s | Single messages wait until one instant, which was both its return and the epoch's end |
| 1,800, even | 80 | Stays away | 9.0 s | Under 1 s after 17 s. The cores were saturated: the generator lagged by 600 ms. |
| 400, even | 40 | Stays away | 2.2 s | Under 1 s after 6 s, but 9 of the next 30 seconds had a delivery of 1 to 2.1 s |
| The same, with the later placeholders | 40 | Stays away | 2.3 s | 15 of those 30 seconds had a p99 of 1.1 to 2.3 s |

The tail of the first run is absent where senders stay below their quota, which points to lost ids. We did not trace the late deliveries of the last two runs.
So the goal of 1 s within 10 s is missed, and the peak rate was not run.
