# `--check` allowed a wipe that destroyed a new file

**Found by** a model's review of the shard audits. Two stores had missed a part, three others had damaged shards that nobody had read, and `--check` passed.

**Cause.** The check assumes the eight shards that a receipt quorum guarantees, and subtracts the relays with known losses. Damage became known only at a read, at the epoch's freeze or in the scrub.
An audited part has two further shards as a margin for that, and a new one has none.

| Option | Objection |
|---|---|
| Fail while any part is unaudited | Under load, that is always. |
| Wait for the audit of the parts that exist at the start | Each check takes up to 100 s. |
| Read the open logs every 10 s | Up to ten further reads of each shard, and damage just before a check is still missed. |
| **Read them when the check asks** | Anyone can ask, so the reads need a limit. |

**Fix.** `--check` sends each relay a second `GetStatistics`, with `verifies_shards`. The relay answers once it has read its unaudited logs. A relay that does not confirm that counts as one that has lost its shards.
An append that discards damage now records it too.

**Stores of 0.4.0.** A test saw `--check` pass while two of them had missed their shards. That verdict was right, because the count starts from eight. But they report no damage at all, so they now count as losses as well.

**Cost.** With attachments and without `--keep-disk`, a check takes one to two seconds longer for every 64 relays. A relay reads at most once a second, and 100 MB/s on average. Beside three relays of 0.4.0, the check allows no wipe.

**Limit.** Damage of an audited shard still counts only once a read or the scrub has found it. The monitor's gauge asks for no verification.

**Tests:** `verification_reports_unread_damage_before_the_first_audit` and `relay_that_cannot_verify_its_shards_counts_as_a_loss`.
