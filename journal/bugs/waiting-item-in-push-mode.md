# A receipt waited up to an hour in the Push mode

**Found by** a model-run test of the Python bindings: an item of `Low` priority had not left after 90 s.

**Cause.** An item that waits for its time is not in the outbox, so the phone disconnected until its next poll. The alarm of a sleeping device ignored it too.

**Fix.** The item's send time ends the disconnection, and bounds `get_next_deadline`.

**Tests.** `item_that_has_to_wait_wakes_a_sleeping_phone_and_reconnects_one_with_push`.
