# An offender kept its stake if the voters of its first message left during a partition

Found by a model-run test of the core, on 13 real relays.

**Symptom.** Two validators of a cell were cut off with an offender's second share. The other six certified its first message, were removed,
showed `done` and were stopped. After the heal the offender stayed `active`.

**Cause.** A certified share is never handed off. It waits on its voters' disks for the other side's handoff. A leaver checked only its own backlog.

**Fix.** A leaver looks at each of its cells within the evidence retention. If so many members have left that a certificate can have fewer than two
voters that stay (four of eight), it remains `pending_shares` until each member that stays has been reachable for 15 s without sending a handoff.
Waiting for every absent member in all cases was rejected: one failed relay would hold up every removal.

**Cost.** Such a handover takes 15 s longer. With a member absent, it lasts until that one returns or leaves the roster, or for a day.
A lying member can prolong it as far, as it could already by withholding acknowledgements.

**Limits.** The 15 s are a timeout and no confirmation, so a member that cannot read its backlog just then counts as having none. Waiting for a relay
that has left the roster [came later](bug-removed-holder-lets-offender-escape.md). Wiping all five voters loses the share too; the promises cover two lost disks.

**Test.** `last_voters_of_a_share_wait_for_the_handoff_of_an_absent_validator` failed without the fix.
