# Silent items lost their send state, or stayed pending for ever

**Found by** a model-run test of the Python bindings. After a block or a late rotation, `get_send_state` of an item failed with `UnknownMessage`. After a withdrawal a waiting item stayed `Pending`. `count_pending` and `wait_until_flushed` found no text before an item or an upload.

**Cause.** Those paths deleted or skipped the rows of `outbox_items`, as they may for the library's own items, whose states nobody asks for.

**Fix.** `abandon_items` leaves a tombstone. An id that is not in the outbox yet follows all pending texts.

**Tests.** `block_leaves_a_waiting_item_unconfirmed`, `late_rotation_leaves_the_item_of_a_repeated_text_unconfirmed`, `end_of_the_membership_leaves_a_waiting_item_unconfirmed` and `texts_count_as_earlier_than_an_item_that_is_queued_after_them`.
