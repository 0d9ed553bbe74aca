# `force-recovery` timed out while most of the roster was stopped

**Finder.** A model-run test of the documented upgrade. The fix of the repeated restore file left the sibling.

**Symptom.** With five replicas and one volunteer of 12 relays upgraded, the command exited with 4. So it did after a restore on five
new replicas while no relay of the roster ran.

**Cause.** The network time needs a majority of the roster. A relay without it serves no view and isolates its replica. In the sibling,
the session drew its gateway from the roster, of which nobody was reachable.

**Fix.** If no status arrives, the command asks each relay of the network file directly for its replica's clock. If three agree with
the operator's within 1.5 s, it sends them `ConfirmClocks`, and they take their wall clocks for the network time. That command names
processes by their recovery ids, so a replay does nothing. A roster command whose gateway is unreachable uses its proxy instead.

**Rejected.** Forcing the recovery in the same step would let an isolated replica resume without its peers' logs. Letting three
replicas set the time without the operator would give it to a minority after any power cut.

**Tests.** `recovery_is_forced_while_most_of_the_roster_is_stopped` and
`recovery_is_forced_on_five_new_replicas_without_a_relay_of_the_roster`, on real processes, fail without the fix.

**Cost.** A new command, and `RegistryStatus.time_ms`. The operator's network file must list three running replicas.

**`network status` had the same gateway,** as a model's reading of the fix found. It showed no leader and no replica's phase while only
the new replicas ran. It now shares the fallback to the proxy, and the second test waits for its leader.

**Exit status 1 after a success.** A model's reading suspected it, and real processes showed it. If the replicas needed no other relay's confirmation,
the network time alone resumed them, and the command then found none recovering. It now reports the replicas whose clocks it has confirmed.
`force_recovery_succeeds_if_the_network_time_alone_resumes_the_registry` fails without that.
