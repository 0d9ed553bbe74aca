# `chat` marked a message as read when it had shown only the start

**Found by** a model's reading of the code, and reproduced in a terminal: a message of 50 lines arrived while the view was scrolled up.

**Cause.** The first line counted for the whole message.

**Fix.** `chat` records the lines that it has shown, and marks a message once it has shown them all at one width.

**Cost.** A message that is read across a change of the terminal's width stays unread.

**Test:** `long_message_stays_unread_until_each_line_was_shown`.
