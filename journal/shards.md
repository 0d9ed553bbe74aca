# Shards on relays

**Problem.** A photo of 3 MB took 110 s as 64 KiB messages, and each was stored seven times for a week. Attachments need their own storage and their own
share of the links, and must not cost the texts more than a tenth of their p99.

## The certificate

A part reuses the coordinator's attempt, without its write phase. The first design sent the coordinator a bare ballot. A validator sees every ballot and
proof, so it could have sent a *message's* ballot as a part's request to the other coordinators. The sender's retry would then have joined that attempt, and got a
certificate instead of receipts. The request therefore carries a commitment, from which the coordinator derives the signal in the parts' own domain.

No store tells the coordinator whether a part's certificate is valid. It verifies the votes itself before it tells the validators that their shares need no forwarding.

## The store

One task at a time owns the archive, and checks, writes and reads a batch. Only the indexes of unfrozen epochs are in memory. An index of all shards
would take 200 MB on a disk of 80 GB of the smallest shards, so a read loads its epoch's index from disk, typically 18 KB.

The messages' bucket assumes the whole disk. Counting shards in it would refuse texts for the sake of attachments. Shards instead get what other files leave of a fixed
share, and expire faster than messages can grow. A model of the worst surge (`quota.rs`) stayed under 97% with a share of 70%. That was still wrong,
because the store stops at 15/16. The share is 60%.

## The links

The existing flow control aims at 150 ms of queue, which is a third of the texts' p99, and it divides its window among busy links. Shards have their own
fragments, with a budget of 80% of the bandwidth that every frame draws on, a pace of an eighth of the receiver's bandwidth, and a window that aims at 30 ms.
The first window rule changed it in proportion to the delay's distance from that target. Its loop gain was 3.7 at a round trip of 80 ms, and the queue swung up to 84 ms.
The ratio of round trips has a gain of 1.

The measurements are in virtual time, with the real relays and phones (`FILE_LOAD_SEEDS=3 cargo test -p selkie-dst --test failover attachments -- --nocapture`).
Thirty relays carry 100 texts a second for 12 s, with the files of `volunteers.toml` or four times as many, and four readers each. A relay's link is one queue in each
direction. A phone's link has no limit, and its frames arrive at once, which is the worst case. The unequal relays have 5 to 500 Mbit/s, and a tenth overstate that tenfold.

| The texts' p99 in ms, by seed | 20 Mbit/s, 1× | 20 Mbit/s, 4× | Unequal, 1× | Unequal, 4× |
|---|---|---|---|---|
| Without files | 570, 564, 563 | The same | 476, 473, 512 | The same |
| Only relays pace their shards | 858 | 2,007 | 482 | 558 |
| Phones upload at 40% of the proxy's bandwidth | 609, 614 | 1,252, 1,378 | 478, 494 | 532, 794 |
| They divide that among them, each up to 10 Mbit/s | 606, 597, 594 | 666, 674, 724 | 489, 514, 540 | 512, 852, 946 |
| A congested proxy quarters the rate and refuses new transfers | 594, 594, 587 | 710, 666, 672 | 480, 496, 544 | 493, 516, 586 |
| The same without a cap of 20 Mbit/s on all uploads of a proxy | 594, 594, 590 | 733, 667, 678 | 485, 489, 556 | Not measured |
| Without files, after other changes | 567, 562, 560 | The same | 472, 472, 507 | The same |
| Uploads in pieces of 16 KiB | 584, 591, 616 | 652, 647, 638 | 478, 486, 538 | 490, 496, 571 |
| A relay sends a peer a fifth of that one's bandwidth, instead of half | 579, 592, 593 | 626, 617, 667 | 476, 487, 533 | 485, 494, 624 |
| An eighth (chosen) | 574, 575, 587 | 619, 599, 623 | 478, 486, 524 | 490, 496, 588 |
| An eighth, and a target of 25 ms | 575, 573, 580 | 613, 604, 627 | 474, 489, 526 | 489, 502, 563 |

The wrong guess was that a relay's sending is all that matters. Exempting one kind of frame from the queues at a time showed the cause. At four times the files on 20 Mbit/s,
the fragments between relays cost 22 ms, the replies to phones 16 ms, and the uploads the other 1,400 ms. A proxy cannot pace what it receives, so it tells phones their rate.
The cap on all uploads would have held the phones of a large proxy below 5 Mbit/s at the planned load.

A whole shard occupied a link of 20 Mbit/s for 42 ms, hence the pieces. And the five stores of a read send together, so half of the receiver's bandwidth for each was
too much. A lower target gains little, and two busy relays alone delay an acknowledgement by up to 20 ms. The chosen rules cost 1 to 5% at the planned share of files, and 4 to 16% at four times that.

## Departures

A handover would move some 250 GB, and readers would have to find successors. A departed relay stays in the directory anyway, so it serves its shards until they expire.
That lost files whose stores died, so [successors exist now](bugs/missed-and-orphaned-shards.md).

No relay knows all stores of a part, so `--check` assumes that any three relays which have lost shards share one with the next. Telling each store the others would not help: with
1% of 1,000 disks failing daily, 0.2% of a relay's millions of parts have lost three. A large network therefore removes a relay before a wipe, and restarts with `--keep-disk`.

## The audit

Its first run reported one `Shard.path` in two epochs for eleven members. The value was the zeros that pad every tree of ten leaves, so the audit skips those.

The check that no proxy is a store of its part failed for readers among 30 relays. A phone keeps one proxy for an epoch, and only does not ask that one for its shard. A new proxy for
each such part would cost a connection and a proof for every second part among 20 relays, where 3 MB already take 14.8 of their 15 s. The check was narrowed to senders. That estimate was wrong, and [it covers readers again](transfer-proxies.md#readers).
