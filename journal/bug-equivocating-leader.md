# A lying leader got two checkpoints of one height signed

Known from [the review of Raft's messages](registry-lying-replica.md), and a stated exception to "one relay cannot break a promise".
The leader gives each pair of followers other entries under the same log ids, and adds the third signature to both checkpoints.

**Fix.** A replica proposes its newest checkpoint to the others. It signs once all but one of those that it hears have proposed
the same, or have answered without another. A fork needs all four followers. The last of them to apply its checkpoint asks after the
others have theirs, and finds two objections. One objection stops nothing, so a lying follower cannot stop the signing, even beside a
crash. A replica with two objections logs an error, and signs no refund or handover either.

**Cost.** One more one-way trip for each checkpoint, or a round trip while two replicas lag. A replica that has just crashed
counts as heard for 2 s. At round trips of 310 ms a slashing took 1.56 s, over its test's 1.5 s. Its cut had waited for the slashing's commit,
and then behind the append that announced it. The cut now follows the slashing into the log, and the test passes unchanged. The slowest
registration through a leader's crash took 4.74 s in one run of 40 crashes, against 4.67 s in [240 earlier ones](checkpoint-signing.md).

**Test.** `leader_cannot_get_two_checkpoints_of_one_height_signed` tries six orders of arrival. It failed at the first without the fix.
No real process can be made to lie like this, so there is no script.

## What remains

- **Followers that do not hear each other.** A pair that hears only the leader sees exactly what it sees after two crashes, where the
  brief has a majority go on. No rule can sign in one case and refuse in the other. The same holds if one follower of the first pair
  crashes after it has signed, because one objection may be a lie. Four signatures of five, or seven replicas with five, would close both.
- **The registry stops.** Both pairs have applied their entries, and Raft never repairs entries whose ids match. The operator must restore it.
  Messages flow until the lease ends.

| Against the stop, on paper | Verdict |
|---|---|
| Compare before the append | Up to two trips for each commit, and two commits for each registration: a failover would miss its 5 s. |
| Compare between the append and the commit | Free, but the losing pair keeps its entries, and one of them can be elected and apply them. |
| The losing pair returns to its snapshot and recovers | The right end. It needs a tie-break that no liar can steer, and a snapshot from before the split. Not built. |

Both have a test that is expected to fail, in `replica/tests/lying_leader.rs`.
