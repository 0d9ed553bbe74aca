# `network status` hid a stopped replica, and a disk shortfall after a restart

**Finder.** A reading of the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `ready` while `/ready` failed | Only the driver knew that the replica had stopped. | Both use `Context::is_ready`. | `replica_that_a_conflict_has_stopped_becomes_a_successor_after_the_restore` |
| DISK `ok` until the next epoch | The statistics kept the empty heartbeat of the start. | They follow the heartbeat until the relay has network time. | `disk_shortfall_is_published_in_the_epoch_of_the_start` |
