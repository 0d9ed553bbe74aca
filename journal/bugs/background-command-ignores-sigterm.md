# `chat` and `identity import` survived SIGTERM in the background

**Found by** a model-run test of the terminal handling. Under `timeout`, only SIGKILL ended them. For the import, that came with
[the fix for long codes](pasted-identity-truncated.md).

**Cause.** Changing the terminal's mode stops a background process, again after each SIGCONT. SIGTERM was already deferred, and its
thread waited for that change.

**Fix.** Both commands wait for the foreground before they defer signals. It costs one system call.

**Test:** `command_in_a_background_process_group_ends_at_sigterm`.
