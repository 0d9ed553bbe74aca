# A `send` that overlapped `channel leave` survived the erasure

Found by a model-run test of the clients: 36 of 300 messages stayed in a home without channels. `leave` also failed now and then
with "a reader keeps a deleted channel".

**Cause.** `send` looked the channel up before it had the write lock. SQLite's busy handler does not wait for another connection's
checkpoint.

**Fix.** The lookup is in the transaction, and the checkpoint is repeated. The script passes, as do 150 pairs of parallel leaves.

**Test.** `send_that_waits_for_the_deletion_of_its_channel_queues_nothing`. The repeated checkpoint has none of its own.
