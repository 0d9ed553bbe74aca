# Repair on slow links, and when a relay may go down

## Problem

A review wiped nine relays one at a time over 10 Mbit/s links, waited for `network status --check` in between, and lost 197
of 481 messages. The subscriber marked the epoch complete. At 1 Mbit/s a wiped relay stored nothing at all.

| Cause | Detail |
|---|---|
| The check asked only for readiness | A wiped relay votes and stores after seconds. |
| Fixed timeouts of 5 s discarded late responses | Several 256 KiB pages share one link, so all were late and were requested again. |
| One request per peer, and four epochs at once | Empty epochs cost round trips, not bytes. |
| "All custodians, with any coverage" made a store complete | Seven wiped stores merged each other's empty logs and vouched for the result. |

## The fetcher

| Option | Verdict |
|---|---|
| Longer timeouts | Some link is always slower, and full pages still queue for seconds ahead of votes. |
| One window for all sources | A liar that answers late shrinks it for everyone. |
| A window per source | Eight sources send one 64 KiB message each: 4 s of queue at 1 Mbit/s. |
| The same, and one oversized fetch at a time | Chosen. |
| Merge sources in turn, with a hedge timer | Needs rules for each way to stall. |
| List all sources at once, and claim messages | Chosen. 42 small requests per epoch instead of 14 to 28, and no source is waited for unless the quorum needs it. |

The rejected options were only reasoned about. `store/tests/slow_links.rs` gave these figures in simulated time; the parts of
the change were not measured separately.

| Wiped store | Before | After |
|---|---|---|
| 1.3 MB of texts, 1 Mbit/s | 22 s, 2.3 MB received, 3.0 s of queue | 14 s, 1.6 MB, 0.48 s |
| 39 messages of 64 KiB, 1 Mbit/s | 17 after 42 s | 24 s, 2.6 MB, 0.53 s |
| 31 messages of 64 KiB, 50 kbit/s | None after 658 s | 360 s, 2.2 MB, 21 s |
| A week with one message per epoch, 1 or 10 Mbit/s | 1,264 s, 11 MB | 230 s, 15 MB |

We expected one fetcher to make the store smaller. It grew from 3,167 to 3,639 lines, with flow control, the scrub, the backlog
and the detection of a lost disk. The window cannot tell a full link from a busy source, so repair also slows down under CPU overload.

## The check

Backfill could clear a restarted store within seconds. But an epoch needs five stores that did not restart, or else all
seven. Two quick restarts beside one absent volunteer would leave it incomplete, and the check would then fail for good. So an
epoch that was open at a store's start stays in the backlog until it is complete. That costs one to two minutes per relay:
about ten hours for a rolling upgrade of 400.

Nine real relays on a busy machine took 108 messages of 64 KiB (7.1 MB), and every connection was then limited to 1 Mbit/s. One
volunteer was stopped, and the other eight were wiped in turn. The check passed 60 to 109 s after each wipe, always with all bytes
back. A returning phone read only 29 messages in 150 s over those links, as [slow-links.md](slow-links.md) examines, and the other 79 in
1 s without the limit.

A false backlog cannot be told from a true one, and tolerating one backlog would pass every wiped relay. The operator decides,
with `--ignore`.

## Knowing that a disk was lost

The last clause of the rule must stay, for a power cut of every relay and for the network's first epochs. An empty directory
does not tell a wipe from a first start, and a peer's word could be a lie. The validator's incarnation is signed by the relay
itself, so a peer that shows an unknown one proves the loss.

The first version counted the new coverage as intact, through a comparison with `!= Unknown`; an existing test caught it. The
second inferred an earlier wipe from the oldest index on disk, and the model found that a restart before the seal then hides the loss.
The store now writes a `lost-EPOCH` segment. A rollback to a copy from the same incarnation is still not detected.
