# A relay counted its own pause as the silence of its peers

Found by a model-run test of [the timeout for lost epochs](intermittent-disk-hides-lost-epoch.md), as its regression.

**Symptom.** Four of nine relays left and were down for 8 s at the freeze of their last epoch, and the other five were then stopped for 48 s.
Their first merge after the pause ran before the leavers could link. For 7 to 12 s they reported an intact epoch as lost, and a phone's
`wait_until_caught_up` returned early. No message was lost.

**Cause.** The timeout of 45 s counted uptime, which includes a pause. A model-run reading of the relay's other timeouts found two siblings.

- A pause of any length before the fourth retry made the first merge after it the deciding one.
- A leaver that was paused took a validator for idle, and so reported its handover as finished before that validator's shares had arrived.

**Fix.** The relay measures each interval without an event beyond 2 s. Both timeouts count the run time without those pauses. The retries decide nothing for 15 s after
a pause, as after a start. Pauses that keep recurring therefore hide no loss: the timeout reports it.

**Left as they are.** A transfer that times out in a pause only fails that merge. A leaver's 60 s for a peer's read error are a bound, and that peer keeps the shares.
The 5 s in which peers show a wiped disk start after a majority has linked, and a later mark revokes what the store has reported.

**Cost.** After a pause, a lost epoch is reported up to about 30 s later.

**Tests.** `stores_that_resume_from_a_pause_wait_for_leavers_to_link` and `last_voters_of_a_share_do_not_count_their_pause_as_idle_time_of_a_validator`
fail without the fix. `lost_epoch_is_reported_by_stores_that_pause_repeatedly` bounds the cost.
