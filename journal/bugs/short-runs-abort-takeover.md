# Short runs aborted each takeover, so queued messages never left

**Found by** a model-run test of the background task's recipe and of `listen --timeout 0`. After 16 runs the message was still pending.

**Cause.** `wait_until_flushed` took a running takeover for a lack of quota, and returned at once. `suspend` then aborted the takeover.

**Fix.** It waits for the takeover, also with an empty outbox, and so do `send`, `listen` and `chat`. `status` and `register` do not.
The notice of an unfinished import now names those commands. It had said that the network did not answer, which was wrong for two of
four racing imports: the loser of a race tries again after 5 s.

**Cost.** Such a run takes some seconds longer, or waits for its timeout while the registry is out of reach.

**Test:** `flush_waits_for_a_takeover`.

A lead that one import relocates twice did not repeat: 15 imports on real processes took 15 leaves.
