# A backup delivered a message that was rejected while it was written

**Found by** a model-run test of shared homes. One process rejected a queued message during another's `write_backup`, and the restored backup sent it.

**Cause.** The pending messages were marked as attempted only after the copy. The sender also ignored that mark for a message whose first attempt was in progress.

**Fix.** The home marks its messages after the copy, and then writes its rejections into the copy before that gets its name. It also stores the last
pending sequence number, up to which the sender rejects nothing. Holding the write lock during the copy was rejected, because a slow backup disk would fail other processes' writes.

**Cost.** One pass over the outbox per backup. A refused message that a backup holds stays pending.

**A full disk.** At first a backup was kept if the home's disk refused the mark. A model-run test of that change restored such a backup, which
delivered a message that the home had since rejected. Failing the backup instead broke `backup_succeeds_while_writes_to_the_home_fail`. The sequence
number now becomes the length of a sparse file, and only a disk that refuses even that fails the backup. That file outlasts a restore, so the
messages up to its number are never reported as rejected.

**Tests:** `backup_does_not_send_a_message_that_another_process_rejects_meanwhile`, `message_that_a_backup_can_send_is_not_rejected_at_its_first_refusal`,
`message_is_not_rejected_after_a_backup_of_a_home_on_a_full_disk`, `backup_fails_only_if_the_home_cannot_mark_a_pending_message`.
