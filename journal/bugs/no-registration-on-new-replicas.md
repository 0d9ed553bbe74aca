# Nobody could register after a restore on five new replicas

**Found by** a model-run test of the operator's tools. With no relay of the roster running, `register` failed with "the proxy cannot
reach relay" until the new replicas' first epoch.

**Cause.** `Session::draw_gateway` ranked an unreachable relay of the roster above a reachable joining one.

**Fix.** It draws among the reachable relays only, and still prefers the roster. No cost. Sends still need the roster's relays.

**Test.** `recovery_is_forced_on_five_new_replicas_without_a_relay_of_the_roster` now registers a member on real processes.
