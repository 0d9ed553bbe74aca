# Processes that ran for under 30 s never deleted old messages

Found by a model's reading of the client. A home that only short commands or background tasks opened kept read messages for ever.

**Cause.** The first pruning came 30 s after the start of a process.

**Fix.** At its first checkpoint, a process prunes at once if a message is due. Pruning at every start would add a commit to most commands.

**Cost.** One indexed query per process.

**Test.** `process_that_runs_for_seconds_deletes_messages_after_their_retention`, in simulated time. It was not run on real processes.
