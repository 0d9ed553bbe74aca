# A store held a channel below its limit while the seats were down

**Finder.** A model-run test of [the notices of busy channels](channel-limit-understated.md), of which it is a regression. It was a lead from `selkie-sim` on a loaded machine.

**Symptom.** With the three seats down, a channel at 525 messages per second, whose limit was about 690, had over 4,000 messages pending after 40 s.

**Cause.** A message counts as other traffic only if its tag's bucket is empty, and the store drained the buckets every 100 ms. Twenty active channels thus counted as 200 per second
at most, and the store's limit stayed at 400.

**Fix.** The store drains every 10 ms, so a channel counts with up to 100 per second.

**Rejected.** Counting every message of a tag that has not used half of its burst would let a channel raise its own limit.

**Cost.** Up to ten times as many passes over a store's buckets, each with about a tenth of the entries.

**Tests.** `few_active_channels_raise_the_limit_of_a_store` fails without the fix. `channel_does_not_raise_its_own_limit` bounds it.
