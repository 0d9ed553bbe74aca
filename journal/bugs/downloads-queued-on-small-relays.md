# Downloads queued on small relays while large ones idled

**Found by** a model-run test of overload with files. Among eight relays of 100 Mbit/s and twelve of 8, 40 KB took 13 to 21 s.

**Cause:** From 20 relays on, a reader's proxy is no store of the part, and each large relay stored 85% of the parts. Uploads, whose proxies must have no role in the message, filled the same small relays. Reads went to small stores as often as to large ones, and nothing moved a download off a full proxy.

**Fix:** A part's stores leave 40% of the bandwidth to proxies. Reads prefer stores by bandwidth. A small proxy with a backlog refuses new downloads, and the phone draws another by the usual weights and conflicts. Small shards and a download's first reads pass the others.

**Cost:** In such a network, small relays store twice as many shards, so their disks fill sooner. A refusal costs a connection and a proof.

**Tests:** `downloads_use_the_large_relays_as_proxies`, `small_shard_passes_the_large_ones_that_are_neither_started_nor_old` and `reads_of_one_part_pass_those_of_long_downloads_in_three_turns_of_four`. [The measurements](../file-speed.md) have each part's gain.
