# Ten million members in one gigabyte

## Problem

A replica must hold 10 million members in 1 GB, remember every commitment and voucher for ever, and save a snapshot
without stopping. The persistent Merkle tree alone is about 50 bytes a leaf, which leaves 50 for everything else.

## Options

Only the last was built. The other sizes are arithmetic.

| Layout | Bytes a member, beside the tree |
|---|---|
| Hash map from commitment to owner key and state, and a hash set of vouchers | 169, at the 60% load of 2^24 slots |
| An array of 36-byte records, with two hash indexes of 32-bit positions | 53, and a copy of it all for each snapshot |
| 4,096 sorted, copy-on-write shards of truncated hashes | 32, and 8 for the voucher |

A record has 128 bits of the commitment's hash, 96 bits that bind the owner key, and 32 bits of state. A withdrawal
brings the owner key with it, so the key itself is never stored. A clone copies 8,192 pointers, and a snapshot streams from
the clone one bucket or shard at a time.

Withdrawals nearly needed a queue of their own: 25 a second for two days of unbonding is 4.3 million entries. But members
that leave in one checkpoint move together. The record keeps that checkpoint's height, and the queue has one entry for each
checkpoint.

## Results

On a shared 32-vCPU AMD EPYC machine, 10 million bulk-loaded members peak at 867 MB. They have spent no vouchers, which
would add 80 MB. 2 million peak at 199 MB, and loaded in 3.9 s at a load average of 30 and in 15 s at 160.

Snapshots store the tree's inner nodes. Hashing 10 million leaves again took 119 s of user CPU time, against 2 s to read
them back. For the same reason a replica saves its first snapshot right after a bulk load.

The first restart measurement showed 1.3 GB. It ran in the process that had just done the bulk load; in a process of its
own the restart peaks at 857 MB. I did not establish whether the old state or the allocator held the difference.
