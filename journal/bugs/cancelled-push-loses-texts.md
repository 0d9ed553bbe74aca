# A cancelled `handle_push` consumed its texts

- **Found by:** a model-run test of push.
- **Symptom:** In Python, a call that was cancelled after the library had finished returned nothing, and no later push returned its texts.
- **Cause:** the texts were marked as notified in the background, and uniffi drops the result of a cancelled task. `push handle` did the same if it could not print.
- **Fix:** `mark_unshown` clears the marks, and stores the first epoch from which the next push returns all unshown texts. Each binding calls it through `PendingPush`.
- **Cost:** that push can also return texts of other chats before their own pushes do.
- **Rejected:** moving the cursor back, which another process can have advanced.
- **Test:** `push::results::result_that_the_app_has_not_received_is_returned_by_the_next_push`, and `check_push` in `exchange.py`.
