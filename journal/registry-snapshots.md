# A registry with 100 million former members

## Problem

A replica kept 40 bytes in memory for every member it had ever had, and wrote them all every 10,000 entries: at 100 million,
4 GB of memory and 1.7 TB a day. With 11 million, a wiped replica never returned, because its source purged the log during
each download. And no replica could check a snapshot, since each saved its own at its own index.

## Options

Only the last was built. The others are arithmetic.

| Store | Verdict |
|---|---|
| A B-tree library (redb, SQLite) | Keys are hashes, so each of 6.5 million writes a day dirties its own 4 KiB page: 27 GB before inner nodes and the log. |
| An LSM library (fjall, RocksDB) | Few writes, but its files differ between replicas. A transfer would be a logical dump, which cannot resume after the source restarts: every key range changes within minutes. The fault tests' `Disk` would not cover it. |
| Sorted immutable blocks, merged only at snapshots | Equal files everywhere, so one hash confirms a snapshot, any replica serves any block, and resuming, catching up and repairing are the same download. |

Each snapshot merges the blocks with the most pending changes until a 64th of the records is left in memory. A 48th would
write about as much in total: fewer merges, larger snapshots.

## Wrong guesses

- Blocks of 1 MiB. A restart lost four partial blocks and the last blocks were fetched four times: 6.6 MB to finish the
  second half of 8 MB, and 36 s where three links need 21 s. A quarter of that size passes both tests, with 20,000 files.
- That the log is small. It is 1.4 GB a day, but one fsync for each request dirtied 19.4 GB of pages. Releasing requests in
  groups every 100 ms brings that to 5.6 GB, and adds 50 ms on average to a request on a busy registry.
- That a recovered replica is up to date. openraft sent it all 45,000 copied entries again, which took another 70 s. The
  answer to an append now carries the end of the follower's log.

## Costs

Snapshots are 94,000 entries apart at this size, and a restart replays up to that many. 1,550 entries took 0.7 to 1.4 s in
the test profile on a busy machine, which extrapolates to 40 to 85 s. Saving only the changed leaves would allow more
frequent snapshots; it was not built.

With the log retention forced to its maximum of 200,000 entries, peak memory was 734 MB and writes 17.6 GB a day. The
measured withdrawals are of recent members, whose records are still in memory. Old members would add about 2.5 GB of merges.

## Figures at `f1f8b4d`

A replica keeps 40 bytes on disk for every commitment ever registered, a 64th of that in memory, and about 50 in memory for
every leaf. These are single runs of one replica, in the dev profile on a busy 32-vCPU AMD EPYC.

| Members | Former members | Bulk load | Loading the snapshot | Peak memory | On disk |
|---|---|---|---|---|---|
| 2 million | 0 | 13 s | 0.8 s | 192 MB | 137 MB |
| 10 million | 0 | 62 s | 3.5 s | 864 MB | 689 MB |
| 2 million | 100 million | | 0.6 s | 483 MB | 4.3 GB |

Extrapolated from the last row's 187,000 changes, a day at 50 a second writes 15 GB, and a restart replays the log in 40 to 85 s.
The headers of `examples/capacity.rs` and `replica/tests/old_registry.rs` in `selkie-registry` have the commands.

## A whole day

The two snapshots above understate a day, whose merges reach every block. With 100 million former members, one run then saved the
snapshots of 4.36 million changes, which were inserted without log entries. They wrote 12.6 GB, and the process peaked at 789 MB. Each
change added a record and a voucher, which is more than real ones do. The log adds 5.3 GB a day, measured over 30 s at 50 changes a
second, and its purges 0.6 GB by calculation: 18.5 GB in all.
