# Two ways to get messages out of epoch order

**Found by** a model-run test of the member's commands.

**A sent message preceded earlier epochs in the history.** It kept the time at which it was queued, which a clock that was set back makes
earlier still. Moving it to the epoch of its acceptance broke paging, and was reverted: see `bugs/history-cursor-skips.md`.

**`listen --timeout 0` printed a backlog in order of arrival.** It waited only half of its timeout for the catch-up, although the run is
extended until then. It now always waits up to 2 s.
Test: `earlier_epoch_that_arrives_within_two_seconds_is_printed_first`.
