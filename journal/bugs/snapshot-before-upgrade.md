# A rollback to a snapshot from before the upgrade got the member slashed

**Found by** a model-run test of membership. A home of 0.2.0 was snapshotted, used with the new program, and rolled back. It
used its ids again.

**Cause.** The migration drew the name of the counter file at random. The rolled-back database migrated again, and looked for
another file.

**Fix.** A migrated home names the counter after the inode and birth time of its stamp file, which every snapshot keeps.
A sibling, found by reading: two clones that were both open never compared the counter again. Each binding now does.

**Limit.** 0.2.0 writes no counter, so a rollback of its own sends is not detected.

**Cost.** Two more `stat` calls for each message.

**Tests:** `rollback_to_a_snapshot_from_before_the_upgrade_is_detected` and
`open_clone_of_a_snapshot_binds_nothing_after_another_clone_has`. Both fail on the earlier code.
