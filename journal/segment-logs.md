# Segment logs and the epoch index

## Problem

A relay appends small records, needs one fsync per batch, and deletes by age. A store at peak takes 21,000 messages per
epoch and keeps 10,080 epochs: 211 million entries, or 6.8 GB at 32 bytes each, against 256 MB of memory. A returning
phone still has to look up 72,000 prefixes within 3 s.

## Options

The first three figures are from trials made before this code, with 1 KB records in batches of 64.

| Option | CPU per record | Write amplification | Verdict |
|---|---|---|---|
| One append-only file per epoch | 7.5 µs | 1.0 | **Chosen.** Expiry is `unlink`, and a small `Disk` trait lets tests tear writes and fail fsyncs under the real code. |
| fjall with key-value separation | 15 µs | 2.1 | Refuses writes after a full disk until it is reopened, and the failed batch may reappear. |
| redb | 56 µs | 11 | Too slow. |

The index is a second file per epoch, rebuilt from the log and replaced atomically. The log is the only source of truth,
so sealing, recovery after a crash and repair after damage share one code path. The price is that each epoch's log is
scanned twice, at the seal and at completion: 15 to 36 ms each at peak.

Entries are sorted by group before prefix. Sorting by prefix alone would have made every group listing read and filter
the whole index.

Looking up 72,000 prefixes in 1,440 peak-size indexes took 662 to 686 ms at a single store with a warm page cache. A real
phone spreads them over at least five stores. A cold disk was not measured; it would take about one read per prefix.

## Details that took thought

- After a failed fsync, Linux may keep the pages readable and never write them. The next append therefore truncates to
  the last good length instead of retrying. `MemoryDisk` models this.
- A killed process leaves records that read back but were never synced. The first scan of a segment syncs it; otherwise a
  store could sign a receipt for a repeated write whose only copy is in the page cache.
- The first API read one record per call. A lookup reads a header and then a page, and an index replaced in between could
  have produced "complete, no messages". `Storage::read_with` pins one version of the file.
- Reads first paged by sending back the delivered ids. The busiest channel of `workloads/peak.toml` has about 20,000
  messages per epoch (calculated), whose ids exceed a phone's frame. A cursor replaced them. It holds a log offset and a
  random generation, because a log that was lost and repaired has another order.
