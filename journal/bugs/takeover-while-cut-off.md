# A displaced home that was cut off reported a takeover

**Found by** a model-run test of homes.

**Cause.** The minority's newest root still held the home's leaf, so it never asked the registry. A replica would also have
answered from its own state.

**Fix.** `take_over` always asks the registry, which confirms an active member's leaf through the leader and a majority. A
refresh fails on a root from before the previous epoch's last 20 s, so `status` is then not current.

**Failed attempt.** The first version waited 30 s for the tree to show a reported leaf. The home's own takeover had often
vacated that leaf by then, so `take_over` failed after an import. It now asks the registry again.

**Cost.** One round of heartbeats per `Locate`. Within about 70 s of a cut, `status` can still call the last root current.

**Test:** `displaced_home_that_is_cut_off_does_not_report_a_takeover`, `replica_that_was_just_cut_off_reports_no_leaf`.

Each fails on the earlier code. The script that showed the bug passes on real processes.
