# The history was out of order after a catch-up or a clock change

Found by a model-run test of the clients. Four missed epochs were listed backwards. After a clock reset and its correction, one
sent message was dated 2020 and pruned at once, and the next was dated 2034.

**Cause.** A received message had its arrival time, and a catch-up reads the newest epoch first. A sent one had the phone's time
with the last offset, and nothing corrected it.

**Fix.** No message is dated after its epoch, in old databases too. A queued one is dated no earlier than the verified time or the
previous one, and no later than the network time at the next connection. A sent message is pruned by the epoch of its acceptance.
Both scripts pass.

**Sibling, from reading.** A message that its sender repeated after 37 days was delivered twice, because its row was pruned. The
keys of the last 2^20 pruned messages now remain.

**Tests.** `history_is_in_epoch_order_after_a_catch_up_of_the_newest_epoch_first`,
`sent_messages_stay_in_order_when_the_clock_jumps`, `sent_message_is_retained_from_its_acceptance_on`,
`repeat_of_a_pruned_message_is_not_delivered_again`.
