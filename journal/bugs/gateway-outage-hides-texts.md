# After a gateway's outage, a push was complete without an earlier text

**Found by** model-run tests of known issues and of operations: with an outage of 270 s, with relay restarts during a short one, and with a
gateway that returned at another address.

**Cause.** Forwarders keep tokens in memory for four minutes, and the gateway numbered only those that arrived, so phones saw no gap. A new
address restarted the forwarder's task, which owned the unacknowledged batches.

**Fix.** When a new link or a start ends 5 s without any relay, the gateway adds 17 to all devices' numbers, as one stored offset. That is more than
a push holds, so each device's next push starts a catch-up. The unacknowledged batches belong to the queue.

A forwarder that was cut off alone, or has shed tokens, sets `has_lost_tokens` in its next batch, and reports of two relays cause the same gap.
Tokens above a store's rate are not reported, because one lying store could then make all devices catch up. A throttled handle's wake-up
that other handles displace now leaves a gap too.

**Rejected.** Skipping one number hides the gap in a repeated push. A forwarder's report alone, or a handover at its shutdown, misses a relay that
crashes and any relay of 0.4.0.

**Cost.** One catch-up for each device after an outage, even if nothing was lost. In an idle network, a relay's restart can count as one. The
journal takes one more commit a second. A text whose tokens were lost still wakes nobody by itself.

**Tests:** `outage_shows_as_one_gap_also_in_a_repeated_push`, `only_a_silence_that_ends_in_new_links_causes_a_gap`,
`one_batch_reports_shed_or_stale_tokens`, `losses_of_two_forwarders_show_as_a_gap_and_those_of_one_do_not`,
`throttled_wake_up_that_other_handles_displace_leaves_a_gap`, `unacknowledged_batch_follows_a_gateway_to_its_new_address`.
