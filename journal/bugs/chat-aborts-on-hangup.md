# `chat` aborted on a closed terminal, and signals left the terminal in its mode

**Found by** a model-run test of apps and the terminal commands. Without a SIGHUP, closing the terminal gave SIGABRT. SIGTERM left
the alternate screen on, and after SIGTSTP the chat was unusable.

**Cause.** ratatui reports a failed restore with `eprintln!`, which panics, and again in its panic hook. Nothing restored the mode
at a signal.

**Fix.** `TerminalGuard` undoes the mode at an exit, a panic or a signal, and sets it again after a stop. Input is read on its own
thread, because crossterm's read of a closed terminal never returns.

**Tests:** `chat_fails_without_a_crash_when_its_terminal_closes`, `chat_restores_its_terminal_at_a_signal`.
