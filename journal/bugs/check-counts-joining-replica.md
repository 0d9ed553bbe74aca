# `--check` passed with no relay to spare

Found by a model-run test of the operator's tools. One of five replicas had failed, and a newly admitted relay replaced it. `--check`
passed, and the next stop halted all messages.

**Cause.** The check allowed one absent relay in any roster, and took five running replicas for five active relays. A new replica is
`joining` for a lease.

**Fix.** It derives the relays that may be down from the quorums of the cells and stores, for the current roster and each published one,
and requires one to spare. Lost epochs and pending handovers fail it too.

**Tests.** `any_relay_can_be_taken_down_whenever_the_check_passes` runs real relays, stops one whenever the check passes, and then sends
and reads. It and `joining_replica_does_not_stand_in_for_an_absent_relay` fail without the roster rule. In the first case, the check now refuses. Networks
of 5, 6 and 8 relays also ran for nine minutes, in which a relay was killed, and mostly wiped, whenever the check passed. All 28 sends and registrations
succeeded, and every message arrived.
