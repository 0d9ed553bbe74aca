# Moving back failed on a channel name

**Found by** a model-run test of the stake's life cycle. A channel that was replaced under its name made the whole import
fail.

**Cause.** An import joined its channels by the rules for a user's join.

**Fix.** Channels are matched by secret and take the imported name. Another local channel with that name gets a number, and
keeps its messages.

**Test:** `import_renames_local_channels_that_conflict`.

It fails on the earlier code. The script that showed the bug passes on real processes.
