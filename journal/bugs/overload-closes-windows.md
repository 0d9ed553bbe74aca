# Acceptance collapsed while most relays were half idle

- **Found by** a model-run test of a new year on 30 relays with 1% packet loss. Acceptance fell from 2,145 to 280 messages a second, and the backlog drained at half of that best rate.
- **Causes.** Batches, lost packets and other work delayed votes by as much as the retries' whole target, so the windows closed. One frame that waited for a lost packet made a link count as slow for 120 s, and
  slow links delayed further frames. The nearest validators got all votes.
- **Fix.** Heartbeats carry each relay's load. The targets rise on busy relays, a saturated validator counts as farther away, and an uplink that has proved fast is slow only during long delays.
- **Cost.** Up to 60 ms more for a message on saturated relays. A relay of 0.4.0 reports no load, so it counts as idle during an upgrade.
- **Tests.** `backlog_fills_busy_relays_whose_batches_delay_every_vote_and_yields_on_saturated_ones`, `fast_uplink_is_slow_only_during_long_delays`, `links_stop_being_slow_once_the_uplink_has_proved_fast` and
  `saturated_validator_counts_as_more_distant`.

[Goodput](../goodput.md) has the measurements, the failed attempts, and the goals that are still missed.
