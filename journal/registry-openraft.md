# Where the registry departs from openraft's advice

A reading of openraft's documentation gave three suspicions. Each was checked against the source of 0.10.2.

## `save_committed` and `wait_for_recovery`: one real bug

Without a saved commit index, a restart takes the state back to the snapshot until a leader announces the commit again.

The documentation warns of reads that go back in time. Those do no harm here. An answer from a replica's own state is one that a lagging
replica may give too, anything else passes the leader's read index, and a status names no leader while the state is behind the relay's chain.
So `wait_for_recovery` would add nothing. It also believes the leader's commit.

But the check against replacing committed entries rests on the applied index, which the restart resets. With six replicas, a lying leader
got a checkpoint signed by three followers, waited for one to restart, truncated its log with a conflicting append, and got a second checkpoint
of that height signed with two others. `follower_that_restarts_signs_no_second_chain` does that, and fails without the fix.

| Option | Verdict |
|---|---|
| `save_committed` | openraft awaits it in its core before each apply, so every commit gets one more fsync in series. A recovery replaces the log outside Raft, and would need the same rule again. A false commit would outlast a restart. Not built. |
| A record of the highest checkpoint that the replica may have signed | Chosen. One fsync for each checkpoint, beside the round trip of the comparison. It guards the signature itself, however the log came to change. |

A replica whose record contradicts its state signs again once a quorum has signed that height without it, after a restore, or after a forced recovery.
The cost was not measured on real disks. By construction it adds nothing while a write is faster than a round trip, and otherwise up to one write to each checkpoint.

## `append` returns after the fsync: kept

The trait says that it "should return immediately", to avoid blocking, and that the callback "can be called either before or after this method returns".
So it is advice on speed. The registry relies on the stricter order: openraft may apply an entry that is not yet flushed, a recovery report reads the log in memory,
and Raft restarts from that log after a failed write. The stall detector also measures the blocked core.

Requests are written in groups every 100 ms, so the core is rarely blocked. `bugs/slow-disks-no-leader.md` modelled the overlap: with writes of 1.8 s, an election and its
checkpoint fell from 13.9 to 16.2 s to 10.6 to 13.0 s, which still misses the deadline.

## `RPCOption`: used for snapshots only

| Call | `soft_ttl` that openraft passes | The registry's timeout |
|---|---|---|
| Appends and heartbeats | 75 ms, from the heartbeat interval | 2 s, and 40 ms for each entry |
| Votes | From the election timeout | 8 s, or 1 s for a pre-vote |
| Snapshots | From `install_snapshot_timeout` | That value, now set to give 3 s |

75 ms is below most round trips, and a longer heartbeat interval would delay every commit notice. This version cancels none of these calls at `hard_ttl`,
and requires only that each one returns, which they do. The tests at round trips of 2 s would fail if a later version enforced it.
