# An epoch whose log and index were deleted during downtime counted as empty

Found by a model-run test of the relays: `wait_until_caught_up` returned without accepted messages. On all stores, the same made the epoch complete and empty.

**Cause.** Nothing outlived the two files, so the epoch looked like one of the downtime.

**Fix.** At each freeze, `indexed-v1-EPOCH` records up to where all epochs have an index. An earlier epoch without one is lost on that store.
Progress marks cover the newest epoch. Keeping each epoch's own marker was rejected on paper, because a cleanup by age deletes it too.

**Cost.** One small file is created and one deleted in each epoch.

**Test.** `epoch_whose_files_were_all_deleted_during_downtime_is_lost_and_not_complete`.
