# A provider got three or four seats of a cell that could have kept the limit

**Found by** model-run tests of fleets and of the commands.

**Causes.** The planner changed one seat at a time. If owners have relays at several providers, a valid row can be several changes away. It also ranked a refusal to coordinate above the limits.
And `AS24940` and `as24940` were two providers, without a warning.

**Fix.** A row with an excess gets the members of a maximum matching of owners to providers, by the shortest augmenting paths from its present members. Further passes then choose
coordinators without adding to the excess. This changes replayed state, so it applies from protocol version 5. `network create` signs such seats into the first directory if they differ.
`network create`, `roster admit` and `roster declare` refuse a new label that differs from another only in case.

Of 200 random rosters with a valid cell, 181 had an excess before, and none has now.

**Cost.** A roster without an excess gets the same seats as before. Owners that share a host count as one in the matching, which can miss a valid row.

**Tests.** `seats::matching_tests`, `first_roster_with_two_spellings_of_a_label_is_refused`, `changed_relay_takes_a_known_spelling_unless_no_other_relay_has_the_label`.
