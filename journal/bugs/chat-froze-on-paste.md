# `chat` froze after a large paste

**Found by** a model-run test of the command-line program. 2 MB took minutes, and Ctrl-C waited behind them.

**Cause:** Each character was inserted separately, in time proportional to the input.

**Fix:** A paste is one insertion, and one beyond 65,536 bytes is refused. No frame is drawn while events wait.

**Cost:** Nothing.

**Test:** `paste_is_inserted_at_the_cursor_unless_the_text_would_be_too_long`.
