# The speed of files

**Problem.** With the files of `volunteers.toml` on 30 unequal relays, 40 KB took 59 s at the median, while the median relay sent 17 Mbit/s.
The causes are [fixed timeouts](bugs/shard-reads-timed-out.md), [the choice of proxies](bugs/downloads-queued-on-small-relays.md),
[ignored marks](bugs/marked-relay-got-shards.md) and [false congestion](bugs/busy-peers-counted-as-congestion.md).

## The roofline

At a scale of 0.03, 900 messages a second carry 15 MB/s of files, which have about three readers each. The 30 relays have 3,770 Mbit/s.

| Sent by relays | Mbit/s |
|---|---|
| Uploads, from proxies to stores, at twice the files' size | 240 |
| Reads, from stores to proxies | 360 |
| Reads, from proxies to phones | 360 |
| Texts, at 360 kbit each | 324 |
| Total, without headers | 1,284, or 34% |

The proxies are the narrowest point. Those outside a part's stores have about 1,500 Mbit/s, and ask for shards at 60% of that. A photo of 250 KB needs about
2 s on idle links, for two connections, a certificate, the upload at 10 Mbit/s, the message and the reads.

## Measurements in virtual time

They use the real relays and phones, simulated proofs and no CPU time (`cargo test -p selkie-dst --test failover file_speed -- --nocapture`). A phone's link has no limit.
Each figure is one run with seed 1. Times are from the send until a reader has the file. A row "without" lacks only that change, and is to be compared with the row above the first such row.

**Idle:** ten relays of 4 Mbit/s, and one file of 1.5 MB. Its upload takes 17.6 s.

| | Shards served, of the necessary | Slowest reader, s |
|---|---|---|
| Before | 290% | 38.0 |
| After | 100% | 27.1 |
| Without the paced time in timeouts | 141% | 29.7 |
| Without restarts on progress, and notices | 115% | 27.8 |
| Without those, and cancelling late reads | 140% | 29.5 |
| Without all three | 316% | 36.2 |

Keeping late reads open gains nothing by itself here, because none is late.

**Two sizes:** eight relays of 100 Mbit/s and twelve of 8, with ten files a second for 20 s.

| | 40 KB, p50 / p95, s | 200 KB, p50 / p95, s |
|---|---|---|
| Before | 16.2 / 24.3 | 19.9 / 30.1 |
| After, before starved reads were shed | 3.1 / 12.8 | 7.3 / 12.4 |
| Without leaving bandwidth to proxies | 6.2 / 18.1 | 10.5 / 19.2 |
| Without refusals by small proxies | 3.2 / 24.5 | 8.1 / 27.3 |
| Without preferring large stores | 3.6 / 8.4 | 8.9 / 14.0 |
| Without priority for small shards and first reads | 3.2 / 12.6 | 7.1 / 12.5 |
| Without the changes to timeouts | 3.1 / 6.8 | 7.3 / 12.1 |
| After | 3.2 / 6.4 | 7.2 / 11.3 |

The longer timeouts were a loss here. They kept reads on small proxies whose downlinks uploads had filled, so such a proxy now refuses the reads that have not moved for 1 s.
With seeds 2 and 3, that took the p95 of 40 KB from 5.1 to 5.3 s and from 8.2 to 5.7 s. The upload is now 5.8 of the 7.2 s: its proxy must have no role in the message,
and the small relays carry nearly all uploads.

**Volunteers:** the relays and files of the roofline for 10 s, with four readers and 50 texts a second. Each relay stalls for 40 ms in every 200.

| | 50 KB, p95, s | 250 KB, p50 / p95, s | 3 MB, p50 / p95, s | Texts' p99, ms |
|---|---|---|---|---|
| Before | 7.8 | 4.2 / 11.4 | 19.7 / 30.4 | 557 |
| After, before starved reads were shed | 3.9 | 2.9 / 5.5 | 11.4 / 17.9 | 552 |
| Without ending congestion on a prompt acknowledgement | 6.7 | 3.9 / 11.8 | 17.3 / 32.5 | 552 |
| Without priority for small shards and first reads | 4.1 | 2.9 / 5.4 | 11.3 / 25.5 | 553 |
| Without refusals by small proxies | 3.5 | 2.9 / 5.0 | 11.7 / 23.7 | 554 |
| With 1,000 further readers of one photo at once | 7.9 | 3.3 / 9.1 | 10.6 / 17.5 | 554 |
| The same with seed 4, where a relay overstates its bandwidth | 9.9 | 3.5 / 12.0 | 11.6 / 22.3 | 627 |

The priority for small transfers shows almost no gain in either case, because the other changes keep the queues short.

## What failed

**A throttle for all shards** (the commit "Throttle all shards while the relay's own link has a standing queue"). It halved every rate for shards after each interval of unbroken congestion.
The first two columns have an overstating relay (seed 4), and the first is the known issue in `attachments.rs`, whose p99 without files is 444 ms.

| | Texts' p99, ms | Volunteers' photo, p95, s | Two sizes, 40 KB, p95, s |
|---|---|---|---|
| No throttle | 576 | 6.6 | 6.4 |
| 150 ms, without the upload rates | 638 | 12.5 | 12.0 |
| 150 ms | 526 | 21.8 | 13.3 |
| 500 ms | 576 | 6.7 | 6.4 |

The model's queues last under 500 ms, and reacting to those throttles truthful relays too. With 1.7 times the files, 500 ms changed nothing in three seeds.

**Drawing transfer proxies by bandwidth alone** was not built. It would show the largest relays more addresses even while the small ones are idle.

## What stands in the way

One run of the whole workload on real processes and busy hosts, without its suspended phones, had the first of these changes but not the shedding. All 24,678 downloads ended, and a photo took 6.1 s at the median
and 55 s at p95. The texts' p99 outside the faults' first 10 s was 18.7 s, so both goals are missed, and one delivery was overdue at the end.

Until second 107 the texts' p99 was 0.5 to 1 s in most seconds. It reached 2.4 s while one relay, which had been marked earlier, used 106% of its link. Then small relays seemed unreachable just before an epoch's start,
and the phones' requests for views saturated the cores of most relays. The model has neither CPU time nor that many phones, and does not show this collapse. Files yield on a truthful
relay's uplink at once, but we have not measured their share of those links in that moment.
