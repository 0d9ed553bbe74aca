# A message to a rotation's invite reached a member who was removed later

**Found by** a model-run test of the Python bindings. After two rotations, `send_to` with the first rotation's code left under that secret. The message was also missing from the sender's history.

**Cause.** The outbox names a channel by its first secret, and took any other for a channel that is not joined.

**Fix.** `send_to` and `send_file_to` look the secret up among the rotations. A new rotation moves the messages that were already sent to its secret.

**Tests.** `message_to_any_secret_of_a_channel_is_in_its_history_and_leaves_under_the_latest`.
