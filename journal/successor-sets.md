# Successors that repeat

**Problem.** Each epoch drew its own successor for a departed store. Two rules need to know which relays hold the same messages: the registry
hands over early when two of them are silent, and `--stoppable` takes at most two of them into a round. Both ignored successors, and each had an
expected-failure test.

An exact answer was useless under that draw. After a week, a group with one departed store has had 10,080 successors, which is nearly every relay.

| 1,000 equal relays, 50 removals spread over 10,080 epochs | Sets of custodians | Relays that share a set with a given one | Rounds of a greedy upgrade |
|---|---|---|---|
| No departure | 512 | 16 | 9 |
| A draw for each epoch | 232,286 | 765 | 30 |
| **A draw for each epoch modulo 16** | 3,457 | 51 | 9 |

The rounds count only these sets, and a limit of 190 relays in a round. Listing the 3,457 sets took 69 ms in a test build on a loaded machine, so the
registry caches them for each directory.

| Option | Verdict |
|---|---|
| Count every relay as a possible successor | Nearly exact under the old draw, and free. But any two silent relays would be handed over after five minutes, and a round would have two relays. |
| Check only the last hour's epochs | It passes both tests and leaves the bug for all older epochs. |
| A draw for each block of 360 epochs | As few sets, but the repair of a short history would go to one relay. |
| **Epoch modulo 16** | Chosen. A group's repair goes to up to 16 successors, and has only six sources anyway. |

Departures from before the seat table keep the former draw, because their data has been copied. For those the list of sets is incomplete, until
the retention has passed. The repair of a whole week has not been timed under the new draw.

**Tests:** `custodian_sets_are_those_of_all_epochs`, `silent_store_and_silent_successor_are_lost_at_once`,
`round_stops_at_most_two_custodians_after_several_departures`.
