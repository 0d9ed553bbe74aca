# A text that overtook its contact was never notified

Found by [the fault check](../fault-check.md), in its `upgrade` scenario with seed 2. One device accepted a contact while the member's suspended device was on the
small side of a partition. That device got two pushes, for the update and for the contact's first text, and could read neither. After the heal it fetched
the update, and reported complete results without the text. The text arrived at the next catch-up.

**Cause.** A wake-up that matched no chat counted as unwanted, and was forgotten. The update could also simply arrive second.

**Fix.** A device that has siblings keeps such wake-ups with the pending ones, and each later push matches them again. They stay for ten epochs, or for as long as an
announced update is missing. They take only the entries that matched wake-ups leave of the 64, and make no result incomplete, because most are from muted chats.

**Cost.** Each push checks up to 64 more hints against every chat. A chat that is unmuted within the ten epochs gets its unread texts of that time returned.

**Test:** `text_that_overtakes_the_update_with_its_contact_is_shown_with_a_later_push` fails without the fix.
