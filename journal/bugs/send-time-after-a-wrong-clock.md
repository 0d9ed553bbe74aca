# A stopped message delayed later texts, and a reply sorted before its question

**Found by** model-run tests of homes, and of a record of clients' requests with clock steps.

**Symptoms.** A text was cancelled while the clock was a day fast, and the chat's next text then waited for a day. After a correction of 20 s, an offline reply sorted before the text that it answered.

**Cause.** A new text followed every row of the outbox, but a connection corrected only the chats with a pending one. It followed received texts only up to its own estimate of the network time.

**Fix.** A stopped row counts only if the network has reached its time, and a connection also corrects expired texts, which stay in the history. The home stores the network time of its last receipt,
which bounds the followed texts too.

**Rejected.** That time as a lower bound of every estimate: one lying proxy could then advance it.

**Cost.** One more changed row in the commit that saves received texts.

**Tests.** `message_that_was_stopped_under_a_fast_clock_dates_no_later_one` and `reply_follows_the_received_text_after_the_clock_was_set_back`.
