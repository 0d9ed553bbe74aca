# A file left before its invite's first epoch

**Found by** a model-run test of homes and rotations. `send_file_to` with the invite of a rotation was accepted an epoch early, where no member read the new secret.

**Cause:** `uploads` kept only the secret of the invite.

**Fix:** It keeps `first_epoch` too, and hands it to the outbox.

**Cost:** One column.

**Test:** `file_for_the_invite_of_a_rotation_waits_for_its_epoch`.
