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
  brief has a majority go on. No rule can sign in one case and refuse in the other. Four signatures of five would stop the
  registry at two crashes. Six replicas would close it, because two majorities of four share an honest one. But the five are part of
  every network's id, and a network may have only five relays. [A signer's crash alone](bug-fork-after-signer-crash.md) is fixed.
- **The registry stops.** Both pairs have applied their entries, and Raft never repairs entries whose ids match. The operator must restore it.
  Messages flow until the lease ends.

| Against the stop, on paper | Verdict |
|---|---|
| Compare before the append | Up to two trips for each commit, and two commits for each registration: a failover would miss its 5 s. |
| Compare between the append and the commit | Free, but the losing pair keeps its entries, and one of them can be elected and apply them. |
| The losing pair returns to its snapshot and recovers | The right end. It needs a tie-break that no liar can steer, and a snapshot from before the split. Not built. |

A second look at the last row, again on paper, showed that a rollback does not end the stop. The leader gives one follower A an entry
first, and A signs, because nobody objects. The other three then get another entry, and the leader objects with A for good. They cannot
sign: if the liar were one of them, A's checkpoint would have three signatures. A cannot roll back, because a signature is never
revoked. Letting the three follow A fails once the leader has had one of them sign too. That takes a revocable vote before
each signature and a view change, which is Byzantine consensus in place of Raft, or signed appends that convict the leader. Neither was
built: both change every commit, and a rollback would be the only code that discards applied entries.

Both have a test that is expected to fail, in `replica/tests/lying_leader.rs`.
