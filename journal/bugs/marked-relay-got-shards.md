# A marked relay got its full share of shards

**Found by** a model-run test of overload with files. A relay with a tenth of its declared bandwidth stored and served as much as the others while it was marked.

**Cause:** The draws of stores and the order of reads ignored marks, and a phone kept a transfer proxy that was marked after its dial. Likewise, a store with a full file system gave a retryable refusal, and got each shard again.

**Fix:** All three use the marks of the newest view. For stores, a mark counts after the rules for owners, providers and epochs. A marked proxy gives way only to one without a further conflict. A full file system answers `STORAGE_FULL`.

**Cost:** Up to six more draws for a part. A phone whose views predate the mark still draws the relay.

**Tests:** `marked_relay_stores_no_shard` and `full_file_system_is_refused_as_storage_full`.
