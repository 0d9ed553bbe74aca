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

**Read errors.** The 15 s are a timeout, so a member that could not read its backlog counted as having none. It now sends an empty handoff every 3 s until it can.
A leaver that could not match a handoff against its own shares waits for the repeat. A permanent error prolongs such a handover to a day.
`last_voters_of_a_share_wait_for_the_end_of_a_read_error` was an expected failure.

**Open.** For the same reason, no fix exists for `known_issue_leaver_finishes_although_its_own_shares_are_unreadable`. The unreadable file can hold the only copy of an
offender's share. At any moment, a permanent error looks like one that ends a second later. A leaver that reports `done` before the evidence expires thus
loses that share in one of the two cases. Only the operator can tell them apart, and then deletes the file.

[Removed holders](removed-holder-lets-offender-escape.md) and [wiped voters](wipes-lose-shares.md) have their own fixes.

**Test.** `last_voters_of_a_share_wait_for_the_handoff_of_an_absent_validator` failed without the fix.
