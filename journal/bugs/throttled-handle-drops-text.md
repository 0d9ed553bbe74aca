# A throttled handle dropped a text's wake-up unnoticed

- **Found by:** a model-run test of push.
- **Symptom:** After a busy group was muted offline, a contact's text was never pushed, and every result was complete.
- **Cause:** a gateway keeps four wake-ups of a throttled handle, and leaves no gap in the numbers for the others.
- **Fix:** four new wake-ups of a throttled handle count as a gap, which reaches back by the handle's interval.
- **Cost:** a flood causes a catch-up in each interval: a minute, or 15 minutes once the chats have the successor.
- **Rejected:** an incomplete result without a catch-up, which would show a generic notification each minute for the muted group.
- **Test:** `push::results::throttled_handle_that_can_have_dropped_a_wakeup_starts_a_catch_up`.
