# Queued messages did not leave with the next command

Found by a model-run test of the clients. A message stayed queued through five short `listen`s and five background tasks. `send`
left an older one behind, and `--no-wait` never sent an outbox that reserved the whole quota. Its `--timeout` could also give
status 4, "do not send it again", with nothing queued.

**Cause.** Nothing waited for the outbox, and an exit discarded the unfinished proof.

**Fix.** `wait_until_flushed` waits for the messages that the epoch's quota allows. `send`, `listen` and `chat` call it before
they exit, and name what remains. A timeout before queueing gives status 5. The script passes; its background variant passes with
the new recipe. `wait_until_caught_up` does not flush, because it would then hang wherever a message cannot be accepted.

**Cost.** An exit with a non-empty outbox takes up to 30 s, or 10 s without progress. Apps must add one call.

**Tests.** `short_listen_sends_the_outbox`, `send_also_completes_the_messages_that_were_queued_before`,
`send_without_waiting_sends_an_outbox_that_reserves_the_whole_quota`, `timeout_before_the_message_is_queued_allows_a_repeat`.
