# A transient read error made a store deny its shard

**Found by** a model-run test of files, by reading, and shown in a test.

**Cause.** A block that gave `EIO` counted as damage, and an index that was rebuilt meanwhile lacked its shard. Both led to `shard_missing`, which a reader takes as final. An outage of shared storage could thus make an intact file `Lost`.

**Fix.** The store answers `DISK_FAILURE` in both cases, and the reader asks again.

**Cost.** A file that permanent bad blocks have destroyed stays pending until it expires.

**Test:** `shard_behind_a_transient_read_error_is_refused_and_not_missing`.
