# A rebuild of shards filled a smaller disk

**Found by** a model-run test of the change that added the rebuild.

**Symptom.** A relay came back on an empty disk with a budget of 30 MB, rebuilt 29.8 MB of shards, and then refused every text.

**Cause.** Only uploads were charged to the `Quota`.

**Fix.** A rebuild starts, and stores a shard, only while the shards' share has room for the largest part. The pressure does not limit it, because it would stop
every rebuild at a fifth of that share. The epoch stays reported as lost, and is tried again.

**Cost.** The last 512 KiB of the share get no rebuilt shards. The share counts only the messages that are already on the disk, so a rebuild that outruns
their repair can leave them as little as 40% of the budget.

**Test.** `rebuild_on_a_smaller_disk_stops_at_the_share_of_the_shards_and_resumes_with_a_larger_budget`.
