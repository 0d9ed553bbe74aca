# An epoch whose stores had left was given up in silence

Found by a model-run test of cells. A cut-off zone accepted messages, the operator removed its relays, and after the heal the
other zone got none, although every disk was intact. `--check` passed, and the reader was told nothing.

**Cause.** A store that had merged all custodians without finding enough of the epoch's members dropped the group from its schedule.

**Fix.** It retries such a group until it expires, and at once when a missing relay links again. After about 15 s the epoch counts as
*lost*. `network status` shows it and names the relays to start, and `--check` fails. The store says so in its listings, and a phone
that hears it from two stores records the gap: `list_lost`, `lost_epoch_count`, and a line from `listen`. The phone keeps reading
the epoch, and the gap goes away if the epoch completes.

**Cost.** Each lost epoch is merged again every ten minutes. `--check` fails for up to the retention, unless it gets `--allow-lost-epochs`.

**Tests.** `epoch_of_cut_off_relays_is_unrecoverable_until_they_return_after_their_departure` fails without the retry, and
`epoch_that_two_stores_cannot_recover_is_reported_until_it_completes` without the phone's part. On real processes, a heal
15 s and 120 s after the removal delivered every message within 5 s. Five leavers that were killed before their last freeze failed
`--check`, `listen` named the gap, and their return recovered the epoch within 5 s. The automatic drop was not run on real processes, because it takes an hour; it
publishes the same `end_epoch`.

**Two related leads,** both reproduced in simulation.

- Four of seven stores stop at their departure. The earlier epochs now complete. The last one is lost until one of the four
  returns, which is right: an accepted message can be on just those four
  (`epoch_completes_when_four_of_its_stores_stop_at_their_departure_and_one_returns`).
- After an outage of two hours with one relay absent, the epochs of the outage stay incomplete and `--check` fails. Their messages are
  delivered, and they complete when the relay is dropped (`epochs_of_a_long_outage_complete_once_the_absent_store_is_dropped`). This is
  unchanged. A restarted store cannot rule out a rollback of its disk, so with two rollbacks and a liar, the absent store can have the only copy.

**The automatic drop,** run later on real processes with clocks that skip idle time: after a partition of 24 hours the registry dropped
all eight relays of one zone. Within 20 s of the heal the reader had all six messages that the zone had accepted, and `--check` passed.
