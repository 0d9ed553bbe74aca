# An edited file was sent with its former content

**Found by** a model-run test of files. An edit of a part that was already stored did not stop the message.

**Cause:** Each part was compared with its hash only before it left.

**Fix:** All parts are compared again before the message enters the outbox.

**Cost:** One more read of the file, on the thread of the core.

**Test:** `edit_of_a_part_that_is_stored_fails_the_upload`.
