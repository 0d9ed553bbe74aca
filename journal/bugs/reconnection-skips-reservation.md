# A home that reconnected after an outage skipped its reservation

**Found by** a model-run test of reservations on real processes. A copy lost its network between its first view and its admission. It
reconnected in an epoch that its original had used, and its first message got the member slashed.

**Cause.** `connected_time` started at the first view, but only the failure of an admitted connection cleared it.

**Fix.** It starts only with an admitted connection, and any closure that leaves none clears it.

**Test.** `home_reserves_after_an_outage_that_preceded_its_admission`.
