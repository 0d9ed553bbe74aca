# A restart made a store forget that an epoch is lost

Found by a reading of [an earlier fix](lost-epoch-blocks-catch-up.md), and reproduced in a test. A store that restarted while one
custodian was down counted the epoch as under repair. New readers then waited, and `--check --allow-lost-epochs` failed.

**Cause.** Only a merge of all custodians makes a group unrecoverable, and its result was in memory.

**Fix.** `unrecoverable-v1-EPOCH` lists those groups. A later merge that lacks a custodian leaves them unrecoverable. Damage to the
store's own log deletes the list.

**Cost.** One small file for each lost epoch. The state still takes about 15 s to return after a start.

**Test.** `unrecoverable_epoch_stays_so_through_a_restart_while_a_custodian_is_down` failed without the fix.

## Epochs without messages

The same reading noted that an epoch counts as lost even if nobody sent in it. No fix is possible. Four stores can accept a message
that the other three never see. Once those four are gone, the three have the same disks whether there was a message or not. The validators'
shares name no tag, so they cannot tell either. Calling an empty epoch complete would hide exactly the loss that
`epoch_of_cut_off_relays_is_unrecoverable_until_they_return_after_their_departure` shows. Readers are told that messages *may* be lost.
