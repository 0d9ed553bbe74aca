# A reply sorted before its question after the network time had stepped back

**Found by** the fault check (`P4.reply`, 4 of 3,786).

**Symptom.** All relays restarted with clocks 30 s slow. Replies then sorted before texts that were dated by the earlier network time.

**Cause.** A new text follows received ones up to 5 s after the network time of the home's last receipt. The first receipt after the step replaced that time with an earlier one.

**Fix.** A receipt keeps a later stored time, up to an epoch ahead. That cap ends the effect of a proxy's false time an epoch after the next receipt.

**Cost.** During that epoch, a text that is dated ahead can move a reply.

**Open.** A text that first arrives after the step, and is dated over 5 s after the home's last receipt before it, is still not followed.
The phone cannot tell it from one that a hostile sender has dated ahead, which must move no reply.

**Tests.** `reply_follows_a_text_that_was_received_before_the_network_time_stepped_back`, `false_network_time_lets_no_text_move_a_reply_an_epoch_after_the_next_receipt`
and `known_issue_reply_precedes_a_text_that_arrives_after_the_network_time_stepped_back`.
