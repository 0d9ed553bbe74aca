# Each short `listen` aborted a takeover that needed over 10 s

**Found by** a model-run test of moves between phones, at a round trip of 1 s. Neither phone could send.

**Cause.** `flush_outbox` ended after 10 s in which no message was settled, and the next run relocated the member again.

**Fix.** It waits up to 60 s for a takeover, and prints a notice if that is unfinished. Sharing one session among its requests was not tried.

**Cost.** While relays answer and the registry does not, such a command exits after 60 s instead of 10 s.

**Test:** `short_listen_completes_a_takeover_that_exceeds_the_progress_timeout`.
