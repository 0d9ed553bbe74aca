# A late report of dropped tokens returned no text

- **Found by** a model-run test of push. Six of nine relays lost the gateway for seven minutes, and one push got through near the end. After the report, a push caught up, returned none of the earlier texts, and was complete.
- **Cause.** After a gap, the phone returned the texts from five minutes before its last push. That fits the gateway's own outage, but relays report their losses later.
- **Fix.** A push that catches up also returns each unread text that this catch-up has fetched, also after a cancellation.
- **Cost.** One query in such a push. A text that another catch-up fetched first, such as the app's own, is still not returned.
- **Test.** `gap_that_is_reported_after_a_later_push_returns_the_text_that_woke_nobody`.
