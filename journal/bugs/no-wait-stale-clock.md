# `send --no-wait` reported no quota after a clock correction

Found by a model-run test of the clients: 8 of 8 tries by a member who had never sent.

**Cause.** The quota used the stored clock offset, and the command exited before it could measure another.

**Fix.** The estimated time is never before the verified one, and `--no-wait` connects before it decides. The script passes. Also,
from reading: a clock that was set back prolonged the pause after a storage failure, which `resume` now bounds.

**Cost.** Without a network, `--no-wait` decides after 3 to 15 s.

**Tests.** `stale_clock_offset_does_not_put_the_quota_or_the_outbox_before_the_verified_time`,
`clock_that_is_set_back_does_not_prolong_the_pause_after_a_failure`.
