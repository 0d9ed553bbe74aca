# `network status --check` could pass while a wiped relay was starting

**Finder.** A failure of `a_network_is_created_from_nothing_and_survives_a_rolling_restart`.

**Cause.** The check redials a starting relay, but the others have already reported it unreachable. It then counted as cut off, and
so as the one relay that may be absent, although it had answered that it was not ready.

**Fix.** A relay's own answer comes first.

**Test.** `starting_relay_fails_the_check_before_its_peers_reach_it`.

**Cost.** One relay that only the operator reaches, and that is not ready, fails the check until it is named in `--ignore`.
