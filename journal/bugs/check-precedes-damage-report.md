# `--check` ran ahead of a store's report of damage

**Found by** a model-run script for the known bugs, which passed on a debug build and failed on release builds.

**Symptom.** A part had eight shards, of which three were damaged. A reader fetched it, `network status --check` passed, and the next wipe destroyed the file.

**Cause.** A failed read only marked its epoch as suspect. The store reported a loss after its next maintenance, up to 10 s later, and for an open epoch only after the freeze.
In a trace, the check answered 0.14 s before the three stores logged the damage. The debug build was slow enough to lose that race.
A reader also stops at five good shards, so it misses one of three damaged ones in three cases of eight.

**Fix.** A failed read sets `lost_end_epoch` at once. Damage that nobody has read cannot be counted, so the margin has to cover it:
[the audit](missed-and-orphaned-shards.md) raises the part from eight shards to ten, and the check fails until then.

**Limit.** Before its audit, up to 100 s after the upload, a part can have eight shards. Three unread damaged ones and a wipe in that time still destroy it.
A check that waited for every open epoch would never pass under load.

**Test.** `damage_that_a_read_has_found_is_reported_at_once_even_in_an_open_epoch`. `known_issue_unread_damage_before_the_first_audit_is_not_reported` shows the limit.
