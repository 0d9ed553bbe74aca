# Votes waited for seconds on a saturated relay

- **Found by** timing the input queue in a run of `new-year-lossy.toml`, just after three relays were lost.
- **Cause.** Each round of the event loop gave the peers' frames 10 ms, however long its other work took. In rounds of 50 ms, a vote waited for up to 4.7 s.
- **Fix.** A backlog of those frames gets as much time as the rest of the round. The mean backlog fell from up to 1,559 frames to 34.
- **Cost.** One of two pairs of runs accepted a fifth fewer messages with it, and the other over four times as many; see [goodput](../goodput.md#changes).
- **Test.** `backlog_gets_as_much_time_as_the_other_work_of_a_round`.
