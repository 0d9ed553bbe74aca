# A rebuild of shards filled a smaller disk

**Found by** a model-run test of the change that added the rebuild.

**Symptom.** A relay came back on an empty disk with a budget of 30 MB, rebuilt 29.8 MB of shards, and then refused every text.

**Cause.** Only uploads were charged to the `Quota`.

**Fix.** A rebuild starts, and stores a shard, only while the shards' share has room for the largest part. The pressure does not limit it, because it would stop
every rebuild at a fifth of that share. The epoch stays reported as lost, and is tried again.

The share counts only the messages that are already on the disk, so a rebuild could still outrun their repair, and leave them 40% of the budget. While the store has
a repair backlog, rebuilt shards therefore stop at a sixteenth of the budget, which messages never need. Epochs that wait only for an unreachable relay do not count.

**Cost.** The last 512 KiB of the share get no rebuilt shards. After a wipe, most shards wait for the messages.

**Tests.** `rebuild_on_a_smaller_disk_stops_at_the_share_of_the_shards_and_resumes_with_a_larger_budget` and
`rebuild_takes_at_most_a_sixteenth_of_the_disk_until_the_messages_are_repaired`.
