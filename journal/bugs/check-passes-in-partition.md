# `--check` passed while relays were cut off from each other

Found twice by model-run tests of the operator's tools. First two relays were cut off from the rest. Then two sites of two replicas were connected only by
the leader, and a third of the checks passed. Each time, the next stop halted all messages.

**Cause.** The check judged only the path from the operator to each relay. The first fix counted a relay as absent if half of those that answer could not reach it.
That missed two of five, and any split of the replicas or of one cell in a large roster.

**Fix.** The check builds the graph of links, in which a link is broken if either end says so. Each relay must reach all but one member of every cell and group of
stores, absent relays included, and all members where the quorum has only one to spare. It must reach four replicas, and a replica all five. While that does not hold,
the relay with the most offending links counts as absent. The rules for absent relays then decide. Whichever relay is picked, those that remain satisfy the condition.

**Cost.** The condition is sufficient, not necessary: one broken link between two replicas fails the check. A lying relay can use up the one absence, as it can by stopping.

**Tests.** `two_sites_of_replicas_that_only_the_leader_connects_fail_the_check` and `link_graph_that_passes_leaves_five_of_seven_relays_a_vote_quorum_without_any_one`,
which tries 2,048 graphs, failed without the fix. `relays_that_only_the_operator_reaches_count_as_absent` now also requires a failure if only the two report the cut.
