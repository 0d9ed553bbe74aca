# A snapshot, a clone or a second home on one leaf got an honest member slashed

The open cases below ended when [every id was reserved](../reservations.md).

**Found by** a reading of the guards in `bugs/unguarded-copies.md`, which left it open. On real processes, a home with a valid stamp
and its own counter was slashed at its first message, after its original had sent 14. Two that ran at once were slashed at their third.

**Cause.** Only the home decided whether an id was free. A snapshot with the machine's memory restores all that a home can read, and
two homes on one leaf do not know of each other.

**Fix.** In an epoch in which a home has connected, woken or lost a connection, each attempt first sends
its coordinator a reservation: the nullifier, the signal and a hash of the share. Each validator keeps
it, and reports the nullifier's other reservations and recorded shares in the same form. The share leaves only after a vote quorum has
answered. Two quorums share an honest validator, so at least one of two copies learns of the other, even if they ask at once. That one takes over.

Only the member can compute a share's hash, so no relay can forge a conflict. Reservations need no proof and affect no vote.

| Option | Objection |
|---|---|
| Reserve for every message, the only one that was built | It covers copies that stay connected. But a prepared message takes two round trips, and four tests of slow links missed their limits. |
| Ask whether the nullifier is used, without reserving it | Two copies can ask at once, and a share can be in transit. |
| Reserve during `prepare`, before the signal is known | A snapshot copies that reservation. |
| Something unique for each takeover | It does nothing for snapshots, or for homes that 0.2.0 has left on one leaf. |

**Cost.** One more sealed request and 14 frames within the cell for each message of such an epoch, so for every `selkie send`.
The round trip overlapped the proof, until that [showed the proving time](reservation-shows-timing.md). In the failover
simulation of 80 relays and 100 phones, with prepared proofs:

| Case | Delivery p50, ms | p99, ms | Bytes per message |
|---|---|---|---|
| No reservations | 350 | 510 | 26,725 |
| Every message reserves | 593 | 910 | 28,190 |
| A tenth of the relays crash, and the homes that have lost a proxy reserve | 340 | 790 | |

The last misses the goal of 600 ms: `known_issue_homes_that_lose_a_proxy_raise_the_p99_of_a_crash_above_600_ms`. A home could trust its
remaining connection instead. But a standby is silent for up to ten minutes, so it can outlive a restore.

**Exemptions.** At first, clients in memory reserved nothing, nor did an identity in the epoch of its `adopt_identity`. That hid the cost, and kept
reservations out of both simulators. A model-run review tried three rules:

| Rule | Result |
|---|---|
| No exemption | 210 fault seeds, the smoke run and the privacy audit passed. Five core tests and eleven failover tests missed their limits of time or load, because they measure a phone's first epoch. One requires a single round trip there. In 1 of 24 zone cuts, an accepted message took over 10 s after the heal; that cause is unknown. |
| Only adoption is exempt | The tests of a crash had a p99 of 740 and 760 ms, against their limit of 600. |
| The same, but a client in memory counts only the loss of its last connection | All passed. This one was chosen. `known_issue_phone_in_memory_reserves_nothing_while_one_connection_remains` shows its gap. |

**Open.** A copy that has never [taken over](takeover-draws-held-leaf.md), and has noticed no interruption in the epoch, reserves nothing. That is a clone that stays connected, or a snapshot of
a running process that sends through a standby before its clock jumps or its other connection fails:
`known_issue_copy_that_stays_connected_reserves_nothing`. After one conflict, the surviving home has taken over, and reserves for good.

No check of the connection closes this. The original keeps its connection, and gets fresh answers on it as if there were no clone. The clone opens its own, and sees
what the original would see after a restart. No relay can link the two, except by a nullifier. So the original must ask about each nullifier before its share
leaves, or the clone must displace it, which makes every start and reconnection a takeover of 20 to 80 s. Separate ids for reserved and unreserved messages fail too,
once the clone has been connected for an epoch.

A second attempt made every client with a home directory reserve every message. That closed the gap, and six fault tests failed: three of slow links, two of
overload and one of failover. It was not kept. A reservation during `prepare` was not built. It saves time only for prepared messages, and shows the cell how long the user typed.

Relays and homes of 0.2.0 make no reservations: `known_issue_copy_gets_slashed_under_relays_without_reservations`. A
[lying coordinator](unsigned-reservations.md) and a [restart or flood](lost-reservations.md) were fixed later.

**Tests.** `snapshots.rs` among the client's core tests, `validator::tests::reservations`, `reservations.rs` among the failover tests, and
`every_promise_holds_while_phones_reserve_their_nullifiers`.
