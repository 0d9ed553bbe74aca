# A text arrived twice if a rotation came while the app was handling it

Found by [the fault check](../fault-check.md), in its `restore` scenario with seed 3. A device sent a text under a channel's former secret, and its app got the echo.
In the 50 ms before `mark_read`, the device learned of the rotation from its sibling. It repeated the text, and the app got it again.

**Cause.** A late rotation deletes the unread texts of the former secret. `mark_read` then found no row, and the repeat counted as new. A push could likewise return the text twice.

**Fix.** Each dropped text leaves its digest and former sequence number in `discarded_texts`. That row takes the read mark, and the repeat inherits it and the mark of a notification.
A claim now names its text by the id and the hash in place of the sequence number, so that no second reader takes the repeat meanwhile.

**Rejected.** Keeping the digest among those of deleted messages would leave the text out of the history. Inserting the text again at `mark_read` needs its sort key, which the bindings do not pass back.

**Test:** `text_that_the_app_is_handling_during_a_late_rotation_is_not_delivered_again` fails without the fix.
