# The second of two disputed epochs was read late

Found by `selkie-dst --zone-cut` with seed 75, during [the attempt at a second hop](coordinator-sees-proxy.md). Messages
arrived 11.3 s after the heal, where 10 s are allowed.

**Cause.** A heal can end three subscriptions at once. All disputes shared one `DISPUTE_INTERVAL`, so the second read waited 5 to 15 s.

**Fix.** Each epoch has its own interval. A common one with a burst let a liar cause 8 reads where a test allows 4.

**Cost.** A lying fanout can cause one round for each of its epochs in an interval.

**Test.** `dispute_of_one_epoch_does_not_delay_the_read_of_another`. The case was not shown on real processes.
