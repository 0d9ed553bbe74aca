# Shard audits refused uploads, starved slow relays and raised false alarms

**Found by** a model-run test of attachments, on real processes.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| Two of six relays were down for six minutes. Afterwards the others refused photos with nearly empty disks. | The pressure followed from the logs' lengths, so the successors' copies counted as uploads. | `shard-rebuilt-v1-EPOCH` records the rebuilt bytes of a log. They count toward the total, but not toward the level. | One small file for each repaired epoch, read at the start. After a crash, the last 10 s of copies count as uploads. |
| Among six relays, one of 1 Mbit/s downloaded a missed shard again and again, and never stored it. | The paced transfer of 512 KiB took longer than the fixed timeout of 30 s. | The timeout follows both relays' bandwidths, from 30 to 70 s. | A slow relay waits longer for a silent source. |
| A successor whose placement file was damaged stayed degraded until the file expired. | It audited its alias as a part of its own, which no other relay could verify. | A part with at most half of its shards is dropped if the relay's own shard does not verify under that name. | One read for each such part and audit. |

**Limits.** A successor keeps its copy until the part expires, even if the named store returns. A sender drops a frame after 60 s,
so among five or six relays a full shard still cannot reach one with much less than 1 Mbit/s.

The same test found that [a broken link failed the check](broken-link-fails-check.md).

**Tests** are in `shard_store/tests/audit.rs`:

- `copies_for_two_absent_stores_raise_no_pressure_even_after_a_restart`
- `store_of_800_kbit_s_gets_the_full_shard_that_it_has_missed`
- `successor_that_has_lost_its_placements_does_not_audit_its_alias_as_a_part`
