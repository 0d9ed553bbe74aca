# A return from the archive passed the channel limit, and the identity code then failed to import

**Found by** a model-run test of limits, with 4,096 channels.

**Cause.** Only the insertion of a row checked the limit. A return changes a row, and an import inserts all.

**Fix.** `add_channel` checks it after whatever it has done. An import has no limit, because a member's devices can exceed it together.

**Test.** `return_from_the_archive_keeps_the_channel_limit_and_an_import_takes_what_was_exported`.
