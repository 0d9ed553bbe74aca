# One store of 0.4.0 ended a slow upload that the others could complete

**Found by** a model-run test of attachments, by reading. Among seven relays on 128 kbit/s, one such store was enough to waste a part's id and its minute of upload.

**Cause.** Stores of 0.4.0 answer `BAD_EPOCH` after the freeze. The phone ended the whole attempt at the first such answer, although a quorum needs all but two stores. A lying store could do the same.

**Fix.** That answer rules out only its own store. The attempt ends when too few are left, as after `STORAGE_FULL`.

**Cost.** If all stores run 0.4.0, up to three refused shards are wasted instead of one.

**Test:** `store_that_takes_no_late_shard_does_not_end_an_upload_that_the_others_can_complete`.
