# Two readers on one home handled every message twice

Found by a model-run test of phones and homes. Two Python processes that called `receive` with a handler both got 10 of 10 messages.
That was a regression of the handler form. Two `listen`s on one channel had always been able to print one message.

**Cause.** A claim was only in one client's memory, and `receive` without a handler ignored it. `listen` claimed nothing.

**Fix.** A claim is an open file description lock on one byte of `inbox.lock`, and the message is read again under it. `receive`,
`claim_message` and `listen` skip claimed messages, and poll their locks every 50 ms. The kernel releases a dead process's claims.
A lease in the database was not tried: it would cost a commit, and its expiry would give a slow handler's message to a second reader.
The script passes, also with `--mixed`.

**Cost.** A stopped process holds back the message that it is handling until it continues or ends. Later messages pass it.

**Tests.** `claimed_message_goes_to_no_other_reader_until_it_is_released_unread`,
`claims_are_shared_after_a_restore_has_replaced_the_lock_file`, `blocked_listener_holds_only_its_current_message_until_it_is_killed`.
