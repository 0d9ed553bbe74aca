# The directory as deltas

## Problem

Among 1,000 relays the directory has 200 KB and changes every few minutes. Each change sent all of it through the
broadcast tree and to every phone. Other work adds fields to it, so a delta must not know them.

## Options

| Option | Verdict |
|---|---|
| The phone sends hashes of its chunks, as in rsync | Not built. It needs no history, but costs 4 KB or another round trip, and a whole entry for each changed number. |
| A log of deltas, sent in a row | Not built. A value that changed a hundred times would be sent a hundred times. |
| The same log, composed for each request | Not built. A week is 1,000 to 3,000 compositions, and anyone can ask. |
| A weave: every run of bytes with the versions that had it | Chosen. One pass gives the delta from any version. A deleted run needs only its length. |

The diff is greedy: after a difference it takes the nearest 12 equal bytes, in a window that grows fourfold. Myers's algorithm is
quadratic in the changed bytes, and a revision of the seats can insert kilobytes.

A relay computes each delta itself, because no signature covers one and a liar could pad it. It stores whole directories as before, and
the weave as one more record of its chain's file. A relay that has taken a snapshot lacks the versions that it skipped, and sends
their holders the whole directory. So does one that lags behind the phone.

## Measured

`cargo test -p selkie-registry --lib directory_of_1000 -- --ignored --nocapture`: 1,000 relays, nine days, 140 suspensions a day, no
changes of weights.

| The phone was away for | Bytes |
|---|---|
| 15 minutes | 124 |
| An hour | 799 |
| 8 hours | 6,083 |
| A day | 15,937 |
| A week | 77,000 |
| Whole, with DEFLATE | 131,298 of 204,530 |

The weave then has 98 KB. The keys are 64 KB of the whole, and do not compress. Deltas are not compressed, because that would cost each request CPU time.
A first wake-up after a whole day of this churn therefore exceeds 20 KB. It needs the roster of the text's epoch, whose hash the certificate signs. A phone
that polls every hour never is that far behind.

## The tree

A connected phone is sent nothing as the tree changes: it asks in each epoch in which it sends, and once an hour if it prepares admissions. Freed
leaves are reused, so ten million members fit in the 2^24 leaves at any churn. A bucket then changes every three minutes, five times less
often than among two million.
