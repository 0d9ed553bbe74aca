# A lying leader got two checkpoints of one height signed

Known from [the review of Raft's messages](../registry-lying-replica.md), and a stated exception to "one relay cannot break a promise".
The leader gives each pair of followers other entries under the same log ids, and adds the third signature to both checkpoints.

**Fix.** A replica proposes its newest checkpoint to the others. It signs once all but one of those that it hears have proposed
the same, or have answered without another. A fork needs all four followers. The last of them to apply its checkpoint asks after the
others have theirs, and finds two objections. One objection stops nothing, so a lying follower cannot stop the signing, even beside a
crash. A replica with two objections logs an error, and signs no refund or handover either.

**Cost.** One more one-way trip for each checkpoint, or a round trip while two replicas lag. A replica that has just crashed
counts as heard for 2 s. At round trips of 310 ms a slashing took 1.56 s, over its test's 1.5 s. Its cut had waited for the slashing's commit,
and then behind the append that announced it. The cut now follows the slashing into the log, and the test passes unchanged. The slowest
registration through a leader's crash took 4.74 s in one run of 40 crashes, against 4.67 s in [240 earlier ones](../checkpoint-signing.md).

**Test.** `leader_cannot_get_two_checkpoints_of_one_height_signed` tries six orders of arrival. It failed at the first without the fix.
No real process can be made to lie like this, so there is no script.

## What remains

- **Followers that do not hear each other.** [No protocol can prevent that fork](#why-the-fork-cannot-be-prevented).
  [A signer's crash alone](fork-after-signer-crash.md) is fixed.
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

## A failed attempt in code

The commit "Try comparing a leader's entries between followers" has three rules, each on top of the one before. `COMPARISON_LEVEL` selects them.

1. Before it appends, a follower sends the entries' hashes to the other followers that it hears. Two objections refuse the append.
2. The first hash that a follower hears binds it, and one objection refuses. This is the best that signed appends could do. The
   signatures were not built, so a lying follower could block every append.
3. A follower believes a commit only once a second follower holds the entry.

The table gives the runs of ten in which the registry went on, in simulated time at round trips of 310 ms. After the last three
lies, the leader objects to every checkpoint. The times are from one run each, and are the first that exceeded its test's limit.

| | No rule | 1 | 2 | 3 |
|---|---|---|---|---|
| Other entries for each pair of followers | 0 | 10 | 10 | 10 |
| Another entry for one follower, a second earlier | 0 | 0 | 10 | 10 |
| An entry and its commit for one follower | 0 | 0 | 0 | 10 |
| An entry for two followers, its commit for one, and a vote for a candidate that lacks it | 0 | 0 | 0 | 0 |
| Registration through a leader's crash | under 5 s | 5.57 s | 5.60 s | 5.96 s |
| Slashing | under 1.5 s | 2.02 s | 2.02 s | 2.33 s |
| Registration at round trips of 1.2 s | under 10 s | 55 s | 55 s | 56 s |

All three passed `random_faults` with 100 seeds, and missed the 10 s of a saved registration at round trips of 1.4 s.

They were removed because of the fourth row, not their cost: a liar picks the lie that works. There the leader sends the same
entries to everyone, and its commit is true. Only its later vote is false, so no comparison of entries finds anything. A follower would have
to lock an entry on two others before it applies it, and a new leader would have to take over the locked entries that it lacks. That
replaces Raft's election. None of the rules can help followers that do not hear each other.

The four stops and the fork each have a test that is expected to fail, in `replica/tests/lying_leader.rs`.

## Why the fork cannot be prevented

The brief saves a registration at a majority of the replicas, and has relays accept it within 10 s, through crashes. Take the replicas L, A, B, C and D,
and put each other relay on the side of A and B or of C and D.

1. The side of C and D has crashed, and nobody lies. L, A and B save member x, so their side must accept a checkpoint with x.
2. The side of A and B has crashed instead. L, C and D save member y, so their side must accept a checkpoint with y.
3. Nothing crashes, but frames between the sides take over 10 s. L behaves as in run 1 toward one side, and as in run 2 toward the other.

In run 3 each honest relay receives exactly what it did in run 1 or 2, so it acts alike. Two checkpoints continue one chain, and each lacks the
other's member. The argument uses nothing of Raft, so it also covers signed appends, further rounds, and any check by relays before they accept. Relays
as witnesses help only if one side must wait for the other, which breaks run 1 or 2. In general, n replicas that continue after c crashes are safe
against b liars only if n ≥ 2c + b + 1. A majority of an odd n has n = 2c + 1, which leaves b = 0. What remains is detection: once the sides meet, relays report the
conflict and the replicas stop.

The argument does not cover the four stops, in which all honest replicas hear each other. Five replicas exceed the 3b + 1 that Byzantine consensus needs.
They stay open because no rule at the signer can end them. Let A and L have signed X, while B, C and D hold Y from a later term:

- L has lied, by a false commit to A or by its vote. Then Y is safe to sign.
- L is honest, and committed X with the acknowledgements of A and C. C has lied: it voted for B as if it lacked X, and keeps its signature on X to itself.
  Then X has three signatures, and signing Y forks the chain.

A lying L can send B and D just what the honest one does, so they must refuse in both. To tell the two apart, a signature would have to wait for a quorum of
four whenever four answer, and an election would have to adopt what that quorum has locked. That is another commit rule and another election.
