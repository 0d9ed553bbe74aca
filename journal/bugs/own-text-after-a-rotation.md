# A second device showed the member's text as another's after a rotation

**Found by** a model-run test with a record of clients' requests.

**Cause.** A uid proves authorship under the secret that was the latest at `send`. A text can leave under the next one, and a device that joins with the new code lacks the former.

**Fix.** Such a message gets a nonce that also depends on the member's uid key. The member's devices recompute it from the plaintext. Receivers never checked nonces, so 0.4.0 reads it as before.

**Rejected.**
- Another uid derivation, which devices of 0.4.0 would not recognize.
- Passing the first secret to the other devices. The text can arrive before that record, and a device drops the record of a channel that it has not joined yet.
- An item with a MAC, for which a text at the end of its size class has no room.

**Cost.** A hash of each message of a rotated channel. A subscriber can tell that a nonce is marked, and so that the message was queued before the rotation, by a release after 0.4.0. Marks do not link messages.

**Test.** `device_with_only_the_new_secret_recognizes_what_was_queued_before_the_rotation`.
