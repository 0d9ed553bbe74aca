# A repeated restore file started a second chain

**Finder.** A model-run test of the operator's documented steps. A reading of the code found the sibling.

**Symptom.** After a restore and one registration, four replicas lost their disks and got the old restore file again while the
fifth was stopped. They signed a second chain, in which that member was `unlisted`. The sibling: five replicas on wiped or
rolled-back disks that found the file started without any other relay's confirmation.

**Cause.** The recovery's rule of three non-empty disks counted the file's snapshot as a kept log. The fork guard took the file
for the operator's order to do without all other relays, although only the replaced replicas were meant.

**Fix.** A log without an entry after the restore counts as empty: it is no part of that quorum, and it waits while a peer claims
a longer log that no second replica confirms. The file takes only the replaced replicas out of the relays that must confirm.

**Tests.** `repeated_installation_on_four_wiped_replicas_waits_for_the_fifth` and
`repeated_installation_waits_for_the_other_relays` fail without the fix. The first case passes on real processes with five and
eight relays.

**Cost.** A restored registry starts only once all five replicas answer, and half of the relays that were no replicas. One replica
that lies about its log can hold it up, as at the first start. `force-recovery` waives all three.

**Limits.** If all five replicas are wiped or rolled back and get the file again, and only unreachable replaced replicas hold the
later chain, a second chain starts. Disks and messages then equal those of a first installation after the loss of those relays.
The expected failure is `known_issue_repeated_installation_on_five_wiped_replicas_waits_for_no_replaced_replica`.

**Rejected.** Without any waiver, `force-recovery` becomes a routine step of a small network's restore. It waives more, including
the silent replicas, and an operator who repeats the steps repeats it too. An expiry of the file leaves the case open until then,
and the restore's time can come from a fast clock.
