# A push from an earlier registration hid the next text

- **Found by:** a model-run test of push.
- **Symptom:** After `disable_push` and `enable_push`, a delayed push made the next one return nothing, as complete.
- **Cause:** the gateway numbers each registration from 1, and the old push moved the cursor to a number that was still to come.
- **Fix:** a registration dates the cursor. An earlier push is handled, but does not move it.
- **Cost:** if the gateway's clock is behind, a push right after a registration can make the next one catch up.
- **Rejected:** taking an equal number with a later time as new. That still skips a wake-up if the first new push is lost. A backup from before the repeated registration still has the old cursor.
- **Test:** `push::results::late_push_of_an_earlier_registration_hides_no_text`.
