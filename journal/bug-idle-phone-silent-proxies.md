# An idle phone whose two proxies pause together got nothing for up to five minutes

Found by [the work on failover](slowest-messages.md#misses). Nothing was lost.

**Cause.** A paused proxy and a quiet channel look the same. Each proxy watches the other, so nobody is left to alert the phone,
which notices at its next wake-up.

**Why any fix costs wake-ups.** Relays can reach a phone only through its open connections. If all of those are silent, only the phone's own
probe shows it. An idle phone had a budget of 14 wake-ups an hour, one in 257 s, and used them all. Any number of connections
can pause together, so more of them make the case rarer, but leave the delay.

**Attempt.** With three connections an idle phone used 36.8 KB and 14 wake-ups per hour, and more than its two proofs, which
failed `idle_phone_stays_within_its_budget_under_full_churn`.

**Fix.** An idle phone with a subscription probes its proxies together once one has been silent for 25 s. That also shows a changed
network or a dropped connection. On real processes, with both proxies stopped, a message had not come after 90 s, and now came after 8 s.

**Cost.** 150 wake-ups and 37 KB per hour instead of 14 and 34 KB, so the two tests of the idle budget now allow 152 wake-ups. The effect
on a battery was not measured. `IDLE_PROBE_INTERVAL` sets the trade: the longest delay is about 5 s more.

**Test.** `idle_phone_whose_proxies_pause_together_gets_a_message_within_30_seconds`.
