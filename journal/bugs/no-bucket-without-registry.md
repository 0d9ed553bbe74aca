# A returning phone could not send while the registry had no quorum

Found by a model-run test of the registry. After a power cut with three replicas `recovering`, a phone that needed its whole
bucket got none, with 59 minutes of the lease left.

**Cause.** Buckets came only from a replica's applied state, and a replica applies nothing until a leader says what is committed.
Relays cached only what phones had asked for, so a side without a replica failed in the same way.

**Fix.** A replica without a leader replays its log on a copy of its state, up to its relay's checkpoint, and serves that tree.
Relays verify each bucket anyway. Each relay also keeps up to 512 buckets unasked, and serves them to its peers when no replica
answers.

**Cost,** computed and not measured. On an old registry the first such request waits for a replay of up to 85 s. A relay fetches
one bucket every 4 s until it has its share: 64 kbit/s and 0.3% of a core for up to 35 minutes.

**After a restart.** The kept buckets were only in memory, so a side that had all restarted had none. They are now also in
`buckets-v1-0.seg`. A start applies the chain's stored deltas to them, and each is verified at its first use, so the file need not match
the stored chain. It is rewritten every ten minutes if the tree has changed: up to 16 MiB, or 2.4 GB a day.

**Tests.** `recovering_replicas_serve_buckets_at_their_relays_checkpoint`,
`a_side_without_a_replica_serves_buckets_that_no_phone_has_asked_for`, and
`side_without_a_replica_serves_buckets_after_all_of_it_has_restarted`. Each fails
without its part of the fix. On real processes, with three replicas `recovering`, the returning phone sent in 0.7 s. The side without
a replica was only simulated.
