# `chat` lost letters of Bengali text

**Found by** a model-run test of the terminal commands. In tmux, Bengali, Tamil, Malayalam and Kannada messages lacked letters and spaces, and were marked as read.

**Cause.** ratatui gives some spacing vowel signs no width, while tmux gives them a cell. The next word overwrote the end of the previous one.

**Fix.** The history and the input line reserve a cell for each such sign.

**Cost.** A terminal that draws the sign without a cell shows a gap.

**Unchanged.** Bidirectional controls, including the right-to-left mark, are escaped on purpose, because they can reorder a line's time and state.

**Test:** `vowel_sign_that_takes_a_cell_in_the_terminal_has_one_in_the_frame`.

**A sign stayed in the emptied input box,** as a model-run test in tmux found. Only the padding of a wide grapheme differed from a blank, so the next
frame skipped the cell before it. Every covered cell is now marked. Test: `blank_frame_erases_every_cell_of_a_padded_grapheme`.

**A letter with thousands of vowel signs showed as blank lines,** as a model-run test of the clients found. Its later lines held only signs, and ratatui skips a grapheme
without a width. Such a line now starts with a dotted circle. Test: `vowel_signs_at_the_start_of_a_line_are_shown`.
