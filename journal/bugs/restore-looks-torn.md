# After a restore that merged a rotation, an intact home was rebuilt

**Found by** a model-run test of [the check for torn copies](torn-copy-lacks-text.md), which had introduced it.

**Cause.** The import reset the commit numbers before the merge. The merge then saved a cursor with the number of a commit that never got one.

**Fix.** The import resets them after the merge.

**Test.** `home_is_intact_after_a_restore_that_has_merged_a_rotation`.
