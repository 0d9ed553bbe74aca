# Two alerts were wrong while a departed relay ran

Suspected by a model-run test of the operator's tools, and reproduced on eight real relays.

**Symptom.** `selkie_linked_peers` was 7 in a roster of seven, so links to departed or joining relays could hide missing ones from `SelkiePeersMissing`.
A departed relay, which must run until its handover is done, had `selkie_ready` 0 and fired the critical `SelkieRelayNotReady`.

**Cause.** The first metric counted every link, and the second alert exempted only joining relays.

**Fix.** Only links to the current roster count. The new gauge `selkie_departed` exempts a relay from the alert.

**Regression.** A model-run test of this fix found that a dropped relay which returned then fired no alert at all. The warning
`SelkieRelayDeparted` now covers it.

**Tests.** `relays_outside_the_roster_say_so_and_are_no_linked_peers`, and a case in `deploy/alerts.test.yml` that fails with the former rules.
