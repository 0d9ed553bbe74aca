# `chat` marked messages as read that it never showed

Found by a model-run test of the clients: 40 of a backlog of 540.

**Cause.** It received every unread message, and loaded only the last 500.

**Fix.** It loads older pages as the view reaches them, and marks only the messages whose first line it has drawn. The script
passes.

**Test.** `every_message_of_a_backlog_is_shown_or_unread`.
