# `chat` dropped words from lines with emoji

**Found by** a model-run test of apps and the terminal commands. Each emoji with U+FE0F cut one column from a full line, and the
message was marked as read. So was a message in a terminal too narrow for any text.

**Cause.** textwrap sums the widths of characters. ratatui measures graphemes, and truncates the rest of a line.

**Fix.** `chat` wraps by ratatui's graphemes and widths, and marks nothing as read below 23 columns. The directional marks and the
line and paragraph separators are now escaped like the other controls.

**Cost.** Right-to-left text that uses those marks shows their escapes. A line no longer breaks at a hyphen.

**Test:** `message_is_read_only_if_all_its_characters_were_shown`.
