# `--check` counted shards of relays that were in no roster

**Found by** a model-run test of the undoing of a delegate's admissions.

**Symptom.** After three absent relays were admitted and removed before their first epoch, `--check` said that a wipe could lose attachments.

**Cause.** Every removed relay that did not answer counted as having lost its shards up to its `end_epoch`.

**Fix.** The handover of a relay whose `end_epoch` is not after its `first_epoch` stays `done`, whatever it answers. That costs nothing.

**Test.** `silent_relay_has_lost_shards_only_if_it_was_in_a_roster`.
