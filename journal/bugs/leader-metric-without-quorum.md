# `selkie_registry_leader` stayed 1 without a quorum

**Finder.** A model-run test of the operator's tools.

**Symptom.** With three followers stopped, `network status` said "no leader", but the former leader exported 1.

**Cause.** The metric was Raft's own belief, and a Raft leader does not step down by itself.

**Fix.** The metric and the status share `get_reported_leader_id`.

**Test.** `leader_without_a_quorum_is_not_reported` fails without the fix. The case passes on real processes.

**Followers with failed disks.** A model's reading of that fix found that both still named a leader while three followers had full disks,
because those send heartbeats. The leader's own heartbeat must now say that a majority follows it. A new leader is therefore named up to
0.5 s later. `leader_is_not_reported_while_the_disks_of_three_followers_fail` fails without that. It has not run on real processes.
