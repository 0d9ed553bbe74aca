# A snapshot, a clone or a second home on one leaf got an honest member slashed

**Found by** a reading of the guards in `bug-unguarded-copies.md`, which left it open. On real processes, a home with a valid stamp
and its own counter was slashed at its first message, after its original had sent 14. Two that ran at once were slashed at their third.

**Cause.** Only the home decided whether an id was free. A snapshot with the machine's memory restores all that a home can read, and
two homes on one leaf do not know of each other.

**Fix.** In an epoch in which a home has connected, woken or lost a connection, each attempt first sends
its coordinator a reservation: the nullifier, the signal and a hash of the share. Each validator keeps
it, and reports the nullifier's other reservations and recorded shares in the same form. The share leaves only after a vote quorum has
answered. Two quorums share an honest validator, so at least one of two copies learns of the other, even if they ask at once. That one takes over.

Only the member can compute a share's hash, so no relay can forge a conflict. Reservations need no proof and affect no vote. A flood
displaces the oldest ones of its coordinator, and refuses none.

| Option | Objection |
|---|---|
| Reserve for every message, the only one that was built | It covers copies that stay connected. But a prepared message takes two round trips, and four tests of slow links missed their limits. |
| Ask whether the nullifier is used, without reserving it | Two copies can ask at once, and a share can be in transit. |
| Reserve during `prepare`, before the signal is known | A snapshot copies that reservation. |
| Something unique for each takeover | It does nothing for snapshots, or for homes that 0.2.0 has left on one leaf. |

**Cost.** One more sealed request and 14 frames within the cell for each message of such an epoch, so for every `selkie send`.
The round trip overlaps the proof, unless that was
prepared. Such a message binds its id when its proof starts. Clients in memory have no home to copy, and make no reservations. The simulators'
phones are such clients, so their latencies and loads leave this cost out.

**Open.** A copy that has noticed no interruption in the epoch reserves nothing. That is a clone that stays connected, or a snapshot of
a running process that sends through a standby before its clock jumps or its other connection fails:
`known_issue_copy_that_stays_connected_reserves_nothing`.

The phone believes its coordinator that a quorum has answered. Signed answers would double the signatures of each message, and
were not tried: `known_issue_lying_coordinator_gets_an_undetected_copy_slashed`. Relays and homes of 0.2.0 make no reservations.
Validators keep them in memory, so a restart of most of a cell or a flood can lose one whose share no validator has recorded yet.

**Tests.** `snapshots.rs` among the client's core tests, and `validator::tests::reservations`.
