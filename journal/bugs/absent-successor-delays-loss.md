# A lost file stays pending while a successor is down

**Found by** a model-run test of attachments. Six of a part's stores had lost it, and one relay outside the part was down. The download stayed pending, while a phone of 0.4.0 reported the loss.

**No fix is possible at the reader.** These two histories give it the same answers: four shards, six `shard_missing`, and silence from one successor.

1. The six stores lost their shards before any repair. The file is gone.
2. One of them was away earlier, and that successor took its shard over. The file is readable once the successor returns.

`Lost` is final: the partial file is deleted, and `listen` marks the message as read. In the second history it would lose a file that the network still has, which is what 0.4.0 does.
The four remaining stores could report their placements, but one liar among them could then make readers give up, and a store that was down during the takeover has an old one.

**Changed.** The client's page said that six lost stores make a download `Lost`, and now names the successors. With seven, one absent relay delays nothing.

**Test:** `download_that_lacks_one_shard_stays_pending_until_its_absent_successor_has_answered` runs both histories.
