# `wait_until_flushed` returned on a stale estimate of the network time

**Found by** a reading of the code. A scripted test reproduced it.

**Cause.** The call judged the quota at once, with the stored clock offset. If the clock had been set back since, it took a past epoch,
whose ids were used, for the current one. It returned, and a background task could suspend with messages that it might have sent.
The command line was not affected, because it waits for a connection first.

**Fix.** The quota counts as used up only while the phone is connected, which includes a view with the time.

**Cost.** With pending messages and no quota, the call now waits for a connection, as it does with quota.

**Test:** `flush_does_not_judge_the_quota_by_a_stale_clock_offset`. The case was not run on real processes.
