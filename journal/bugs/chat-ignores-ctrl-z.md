# `chat` ignored the Ctrl-Z key

**Found by** a model-run test of the terminal commands.

**Cause.** A terminal in raw mode passes the key on instead of sending SIGTSTP.

**Fix.** `chat` sends that signal to its process group. As with a signal from outside, it then releases the home and restores the terminal before it stops.

**Test:** `chat_stops_at_the_ctrl_z_key_and_continues`.
