# A replica whose disk hung counted as running, and a hung backup blocked the stop

**Found by** model-run tests of a fleet and of keys, and confirmed with tests.

| Symptom | Cause | Fix |
|---|---|---|
| A replica whose `fsync` never returned was `running`, and no standby replaced it. | Only an error stopped Raft, and the heartbeats need no disk. | Once Raft has handled no message for a minute, the replica reports `recovering` and a failure. It is replaced after an hour, like one whose disk is full. |
| A relay did not exit while a write to its `backup_directory` hung. | Dropping the replica's runtime waits for all blocking tasks. | It waits 5 s. Those writes are safe against a crash. |

**Cost.** None.

**Tests.** `replica_whose_disk_hangs_is_recovering_and_is_replaced_after_an_hour`, `replica_stops_while_a_write_hangs`.
