# `wait_until_caught_up` returned `Confirmed` beside a lost or expired epoch

**Finder.** A model's reading of the change that gave the call a result.

**Symptom.** `Confirmed` says that no message is missing, but the result ignored the epochs that the call skips.

**Cause.** It counted only the stores' answers. A lost epoch needs none, and an expired one is never read.

**Fix.** After the wait, each process looks in the database, and returns `Incomplete` for a lost period or an undismissed expired one.
Counting dismissed periods would make that result permanent after one long absence.

**Cost.** One query per call. `Incomplete` does not say how many stores have answered for the other epochs.

**Test.** `catch_up_is_incomplete_with_a_lost_period_or_an_undismissed_expired_one` fails without the fix.
