# A capacity, the monthly traffic and upgrade rounds

**An entry file undid `roster declare`.** An admission or a restore took the file's capacity, and reset the credit with it. The registry now keeps a
declared capacity in `admit_relay`, which both use. A refusal, as for owners, would have stopped every change of address after a declaration.
Logs of 0.3.0 have no capacity, so they replay as before. The price is that no command removes a monthly limit; declare a large one.

**Each start cost 1.5 s of the full bandwidth,** because the record followed the use and had to assume the worst. At 5,000 Mbit/s, three restarts
used up the burst of 20 GB a month. An exact record at shutdown alone would have left that cost to crashes. The record now runs 1/256 of the burst ahead,
writes wait at its end, and a shutdown makes it exact. A disk that hangs therefore stops a limited relay's writes after that step. One that fails does not.

**`--stoppable` and `--check` ignored past rosters,** whose groups hold messages for the whole retention. They now count. Each epoch draws its own
successors, so two stopped members of a group with a successor would exclude nearly every other relay from the round. A successor instead takes one of the
two seats that may be missing, and one more member may always go down. After several departures, a round can still have three custodians.
The registry's early handover had the same gap, and now also looks at the retained rosters, though not at successors.

**Tests:** `admission_and_restore_keep_a_declared_capacity_and_its_credit`, `restart_costs_no_traffic_and_a_crash_at_most_one_step_whatever_the_bandwidth`,
`groups_of_past_rosters_count_until_their_messages_expire`, `known_issue_round_stops_three_custodians_after_several_departures`.
