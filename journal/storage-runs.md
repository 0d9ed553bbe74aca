# Runs of the store

## Disk operations, at `879c231`

Certificates were still five batch signatures then.

One thread of a 32-core AMD EPYC virtual machine with ext4, at a load average of about 28 from other work. Ranges are
over three runs. A peak epoch is 21,000 messages: one store's share of 20,000 messages/s on 400 relays.

```sh
cargo test --release -p selkie-relay --lib store::tests::measurements -- --ignored --nocapture --test-threads 1
```

| Operation | Cost |
|---|---|
| Append and fsync 64 messages | 1 to 2 ms |
| Seal a peak epoch, off the relay's main thread | 15 to 36 ms |
| Disk per message of up to 256 bytes, with its index entry and unbatched votes | 846 bytes |
| Look up a day of 50 channels (72,000 prefixes in peak epochs), all at one store, from the page cache | 662 to 686 ms; 2.3 ms per slice |
| Check a certificate whose five signatures are new | 404 to 542 µs |
| Check one whose batch signatures are cached | 10 to 14 µs |

## The soak, at `5a0d3c1`

`selkie-sim run workloads/soak.toml` runs 9 relays with 64 MB each through five retentions of 180 s, with simulated proofs. In one
run of a development build, at a load average of about 100, all 27,847 texts were accepted, the slowest in 1.3 s, and 947 of
13,500 messages of 64 KiB. In the last three periods the largest disk held 22 MB, and the largest process 56 to 59 MB.

## Repair over a slow link, at `f1f8b4d`

Repair of a wiped store among nine relays over a link of 1 Mbit/s, in simulated time with round trips of 10 to 90 ms
(`cargo test -p selkie-relay --lib slow_links -- --include-ignored --nocapture`):

| Data | Time | Longest queue |
|---|---|---|
| 1.3 MB of texts | 14 s | 0.48 s |
| 2.6 MB of 64 KiB messages | 24 s | 0.53 s |
| A week with one message per epoch | 230 s | 0.23 s |
