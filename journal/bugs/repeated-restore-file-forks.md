# A repeated restore file started a second chain

**Finder.** A model-run test of the operator's documented steps. A reading of the code found the sibling.

**Symptom.** After a restore and one registration, four replicas lost their disks and got the old restore file again while the
fifth was stopped. They signed a second chain, in which that member was `unlisted`. The sibling: five replicas on wiped or
rolled-back disks that found the file started without any other relay's confirmation.

**Cause.** The recovery's rule of three non-empty disks counted the file's snapshot as a kept log. The fork guard took the file
for the operator's order to do without all other relays, although only the replaced replicas were meant.

**Fix.** A log without an entry after the restore counts as empty: it is no part of that quorum, and it waits while a peer claims
a longer log that no second replica confirms. The file then took only the replaced replicas out of the relays that must confirm.

**Tests.** `repeated_installation_on_four_wiped_replicas_waits_for_the_fifth` and
`repeated_installation_waits_for_the_other_relays` fail without the fix. The first case passes on real processes with five and
eight relays.

**Cost.** A restored registry starts only once all five replicas answer, and half of the other relays. One replica
that lies about its log can hold it up, as at the first start. `force-recovery` waives all three.

## The replaced replicas

That fix left one case. All five replicas were wiped and got the file again, and only an unreachable replaced replica held the later
chain. Disks and messages then equal those of a first installation after the loss of that relay. But the brief does not require
that installation to start by itself, so both can wait.

**Fix.** The file waives no relay. Only `force-recovery` does. It names the running recoveries, so no copy of a disk or file repeats it.

**Test.** `repeated_installation_on_five_wiped_replicas_waits_for_a_replaced_replica`, on real processes, fails without the fix. Two tests
relied on the waiver. The one that loses three keys now forces the recovery, and the one of a late installation runs two replaced replicas as relays.

**Cost.** If most relays other than the five are gone, as in a small network's restore, the operator must run `force-recovery`. It
loses whatever only the absent relays hold. With five new replicas and no running relay of the roster, it reaches them only once the lease has ended.

**Rejected.** An expiry of the file leaves the case open until then, and the restore's time can come from a fast clock.
