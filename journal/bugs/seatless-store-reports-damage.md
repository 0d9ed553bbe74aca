# A relay without store seats marked every retained epoch as damaged

**Found by** a model-run test of the core. After a restart, such a relay wrote one marker for each retained epoch. The next start logged damage for each.

**Cause.** A missing index counted as a deletion in each epoch whose roster had the relay, but only a seat in a group of stores leads to an index.

**Fix.** The marker needs such a seat.

**Cost.** None.

**Test.** `relay_without_store_seats_finds_no_damage_after_a_restart`.
