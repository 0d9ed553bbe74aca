# An offender kept its stake if the cut-off holder of its second share was removed too

Found by a model-run test of the relay's fixes, on 13 real relays.

**Symptom.** One validator was cut off with an offender's second share. The whole cell was removed. The other seven showed `done` and were
stopped, and the offender stayed `active` after the heal.

**Cause.** [The last voters of a share](offender-escapes-after-handover.md) waited only for the members that stayed in the roster.

**Fix.** They wait for departed members too. So that a stopped one holds up nobody, every relay notes when a departed peer has been
reachable for 15 s without a handoff, even before its own departure.

**Cost.** Once four of a cell's eight have left, a leaver stays at `pending_shares` for up to a day if a member was removed while dead.
`--ignore` accepts that state.

**Tests.** `last_voters_of_a_share_wait_for_an_absent_leaver` was an expected failure. `leavers_finish_after_the_handoff_of_an_absent_leaver` and
`leavers_do_not_wait_for_one_that_has_finished_and_stopped` check that the wait ends. In one run on real relays the slash came 2 s after the heal.
