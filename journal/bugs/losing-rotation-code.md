# `send_to` with the losing code of two rotations reached only the removed member

**Found by** a model-run check of the known issues. The text was accepted under the lesser secret, which the home had forgotten.

**Cause.** `Rotations::insert` dropped the lesser secret, so `resolve_invite` took it for a channel that was not joined.

**Fix.** The home keeps losing secrets in `channels.losing_secrets`, and `find_by_secret` searches them. That covers `prepare_to`, `send_file_to`, `join_channel` and what was queued before.

**Test.** `losing_secret_of_two_rotations_stands_for_the_latest`.
