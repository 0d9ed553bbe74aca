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
