# A photo never left a slow uplink in a small network

**Found by** a model-run test of files. Among five relays, 520 kB on 180 kbit/s was still queued after nine minutes and 14 MB.

**Cause:** Below seven relays every shard is the whole part, so four receipts take 2.1 MB. Stores took shards only until the epoch's freeze, 30 to 90 s after the part's start, and each new attempt began from nothing.

**Fix:** Among fewer than ten relays, stores take shards for 120 s after the freeze, and the phone keeps sending. A late shard has its epoch checked again, which adds it to the manifest. A store of 0.4.0 answers `BAD_EPOCH`, and the phone then takes a new id as before.

**Rejected:** Smaller parts, because a reader of 0.4.0 derives the parts from the file's size. Having the proxy copy one upload to all stores, which helps only below seven relays.

**Cost:** One more read of an epoch's log after late shards. Beside stores of 0.4.0, the first refused shard is wasted, and the limit of 300 kbit/s remains.

**Tests:** `uplink_of_128_kbit_s_stores_a_full_part_in_a_small_roster_with_one_id` and `small_roster_takes_shards_for_two_minutes_after_the_freeze_and_rebuilds_them`.
