# A membership test failed when its prover's thread was late

**Found by** CI. `flush_does_not_judge_the_quota_by_a_stale_clock_offset` saw a quota two epochs later than expected.

**Cause.** The tests run on Tokio's paused clock, which advances whenever no task is ready. The client prepares a proof on a thread that Tokio does not know of, so
virtual minutes passed while that thread waited for a core. The product was right.

**Reproduction.** 140 runs passed, 100 of them on one contended core. With a preloaded library that delays half of all new threads by up to 400 ms, 43 of 150 failed.

**Fix.** The homes of all membership tests prove on the runtime's thread. With the same delays, none of 150 runs failed. No assertion has changed.
