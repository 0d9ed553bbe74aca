# Scrolling `chat` skipped messages in a terminal under 16 rows

**Found by** a model-run test. With 10 rows, paging never showed 4 of 16 messages.

**Cause.** The step was 10 lines, whatever the height of the history area.

**Fix.** The step is at most that height. It costs nothing.

**Test:** `every_message_of_a_backlog_is_shown_or_unread`.
