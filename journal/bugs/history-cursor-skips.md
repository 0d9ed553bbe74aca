# Paging the history skipped messages that were accepted in a later epoch

**Found by** a model-run test of the Python bindings: paging returned 10 of 24 messages, and pending ones preceded older ones.

**Cause.** The fix in `bugs/backlog-and-history-order.md` raised a message's time at its acceptance. That time is the cursor's key.

**Fix.** That change is reverted. A sent message keeps the time at which it was queued.

**Test:** `acceptance_in_a_later_epoch_keeps_the_history_order_and_its_cursors`, which replaces `accepted_message_is_dated_within_its_epoch`.

## Corrections of the time

A review of the tests found that a message queued after the clock was set back stayed dated at the last contact, before older messages.
By reading, two corrections still moved messages across cursors: those of a future time, at a connection and at the acceptance. The
second needs no wrong clock, because a prepared proof of the previous epoch is used for 3 s.

**Fix.** Paging needs a fixed order, not fixed times. A new message is placed after all entries of its channel. Every correction stops at
the message's neighbors, and a cursor takes the current time of its row. A connection corrects before its first delivery, so the
missed messages then sort before the queued one.

| The clock at the `send` | Time after the next connection |
|---|---|
| Behind a known time, which the new column `is_time_unknown` records | That of the connection, even if the clock is right again |
| Behind by less | Later by the growth of the offset, up to that of the connection |
| Ahead | At most that of the connection |

**Cost.** Version 6 of the database, and a few more indexed queries per message. A pending message from before the clock was set back is
dated too late, but not after it leaves. A clock that is set back by less than the offline time, and restored before the connection,
leaves no trace, so its message keeps that error.

**Tests.** `message_queued_after_the_clock_was_set_back_is_dated_in_its_epoch` was the expected failure. New are
`message_queued_after_the_clock_was_set_back_follows_the_older_ones` and `no_correction_moves_a_message_across_a_cursor`.
With `faketime` on real processes, the order was wrong before the fix and right after it.
