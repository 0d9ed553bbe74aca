# Paging the history skipped messages that were accepted in a later epoch

**Found by** a model-run test of the Python bindings: paging returned 10 of 24 messages, and pending ones preceded older ones.

**Cause.** The fix in `bug-backlog-and-history-order.md` raised a message's time at its acceptance. That time is the cursor's key.

**Fix.** That change is reverted. A sent message keeps the time at which it was queued.

**Open.** A message that is queued after the clock was set back, and before the next connection, is dated at the last contact. Any later
correction moves it across cursors. Cursors that follow their rows were not tried.
See `known_issue_message_queued_after_the_clock_was_set_back_is_dated_too_early`.

**Test:** `acceptance_in_a_later_epoch_keeps_the_history_order_and_its_cursors`, which replaces `accepted_message_is_dated_within_its_epoch`.
