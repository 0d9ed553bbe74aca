# A message that a displaced process sent at once stayed pending

Found by a model-run test of phones and homes. An app was stopped for 8 s, displaced, and sent right after SIGCONT. In about one of six
tries the message was still pending after 30 s. It was a regression of the displacement.

**Cause.** Until its driver's next step the process took itself for the owner, and so woke nobody. The owner read the outbox only
after a request.

**Fix.** After each change, a process checks that it still holds the lock file, and otherwise sends the request. The owner also compares
SQLite's `data_version` at each ping, which covers lost datagrams and a displaced owner's last step. The script passes.

**Cost.** One `fstat` per change, and at most one more reload per ping.

**Tests.** `displaced_owner_wakes_its_successor_before_its_own_next_step`, `owner_finds_a_change_whose_request_was_lost`.
