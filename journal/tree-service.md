# Serving the membership tree from ordinary relays

## Problem

Every sending phone needs a path to each epoch's root, and must not name its leaf. The leaves of 10 million members take
320 MB, more than a relay may use, and five replicas cannot serve 60,000 phones.

## Serving an older root

A phone wants the epoch root, which is 10 to 70 s old, while a replica has the newest buckets. The options were an undo
log at the replicas, or the old value of each leaf in the signed delta. The second costs 34 bytes for each change and lets
any relay move a bucket in both directions, with the same log that answers phones. It was chosen without a measurement.

## Where buckets come from

Phones pick a random relay, so a cache at each relay seldom has the bucket. The test cluster had 100 relays, and 1,500
requests for 50 buckets:

| Design | Buckets that the replicas sent |
|---|---|
| Each relay fetches from a replica | 1,290 |
| Each bucket has a home relay, and the others fetch from it (chosen) | 50 |

The price is one more round trip for the first request, and each relay still verifies what it caches, about 13 ms for a
full bucket.

## Hashing the upper tree

A relay replays its stored updates at every start. For 200 updates of 100 changes among 2 million leaves, three
alternating runs (thread CPU time on a busy AMD EPYC machine):

| Design | Replay |
|---|---|
| Hash the upper tree after every update | 1,328, 1,296, 1,204 ms |
| Collect the changed bucket roots, and hash when a root is needed (chosen) | 42, 45, 40 ms |

The relay then does not compare each delta's result with its checkpoint's root. It need not: the replicas signed the
delta's hash, and the phone checks the path.

## 8 KB in every epoch

A phone that stayed online needed 1.6 KB an epoch. One that had just arrived fetched the newest root every 4 s, and at every
restart: 15 to 20 answers of about 1.5 KB. The options were compared by calculation, at 50 random changes a second:

| Option | Bytes in an epoch | Verdict |
|---|---|---|
| Only the changed siblings, every 4 s | About 12,000 | Not enough. Ten of the 24 occupied siblings cover 64 buckets or more and change almost every time, and the signed checkpoint is 390 bytes |
| The same, with only the checkpoint's changed fields | About 10,500 | Three signatures and two hashes remain |
| No signatures | Not calculated | A relay could give a phone a root of its own |
| Common roots every 10 s for all recent arrivals | About 7,000 | A new member is in none of them for its first 10 s. It would hide among the arrivals of 10 s instead of 70 s |
| The changed siblings, and a root that lasts until the next multiple of 12 s (chosen) | About 6,000 | Measured: 5,687 at most |

The price is that a recent arrival's messages share a root for up to 12 s instead of 4 s, with every phone that fetched the same
checkpoint. In return no such root crosses an epoch boundary, which one could for 4 s before. The common boundaries also make
these phones fetch together: with 6,000 of them sending once a second, tree requests peaked at 3,900 a second.

The relay does not have the tree at the phone's height, so the phone sends prefixes of what it holds. The same comparison
serves the leaves after a long absence, where a longer log would have cost every relay 14 MB for each hour.

- **A wrong first measurement:** 3,333 bytes at most. The simulator withdrew members in the order of their leaves, so few
  siblings changed. With a random order the same workload gave 5,053.
- **Not built: private information retrieval from two relays.** It is the only way found to keep a return after a day small.
  The phone would then hold no bucket to apply changes to, and relays would need every bucket's inner nodes.

## Figures at `6a3a3ed`

| At 2 million members, bytes per phone and epoch; the goal is 8,000 | Median | Largest |
|---|---|---|
| 25 joins and 25 withdrawals a second | 4,074 | 5,053 |
| 50 withdrawals a second, which are spread over all buckets | 4,511 | 5,687 |

These are `tree_bytes_per_epoch` of `selkie-sim run workloads/tree-data.toml` and of a copy with the second churn, one run each.
They count the answers that 32 phones received. The phones use almost their whole quota, and come online again every 15 s or so.

A phone that returns after 22 minutes of such churn is beyond the relay's changes. It sends the first two bytes of each leaf,
2 KiB, and gets the leaves that differ:

| Absence, and the leaves that it changes by calculation | The answer, in bytes |
|---|---|
| 1 hour, 88 | 3,850 |
| 2 hours, 169 | 6,970 |
| 24 hours, 906 | **33,280**, the whole bucket |
| A member's first download | **34,278** |

`cargo test -p selkie-relay --lib leaf_prefixes -- --nocapture` prints these sizes. Its tree has one bucket; at 2 million members,
up to 768 bytes of siblings come on top of the first three. So the epoch of a return **misses** the goal after about two hours,
and after about half an hour if the phone then sends throughout it. A phone hides its leaf among 1,024, and must therefore get all
of them that have changed. A new member whose bucket is still filling gets the rest of its first download as changes, 2.4 KB
in an epoch for each leaf per second that the bucket gains; joins are spread over 16 buckets.
