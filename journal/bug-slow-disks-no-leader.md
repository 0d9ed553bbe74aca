# With slow disks on all replicas, the registry elects no leader

Found by a model-run test of the registry's signing, on 0.2.0 too. It is still open. When every replica's fsync took 700 ms, the
followers deposed a working leader, and no checkpoint followed until the fault ended. Nothing was lost.

**Cause, by reading.** The leader writes first, so it reports its stall before any follower has stalled. In the election, the
candidate and then each voter sync the vote, but a vote has a timeout of 1 s and a campaign one of 650 to 1,300 ms.

**A failed attempt.** A campaign's timeout grew with each leaderless term, up to six times. In simulated time, no leader followed a
crash in 60 of 60 runs with writes of 700 ms, as without the change. So the vote's own timeout is probably the limit. That one
cannot simply grow: a restarted replica's recovery waits for it, to outlast the votes of its former start.

**Tests.** `leader_is_elected_while_every_write_takes_200_ms`, and `known_issue_leader_is_elected_while_every_write_takes_900_ms`,
which is expected to fail.
