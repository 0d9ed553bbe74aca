# On a nearly full Btrfs disk, commands died of SIGBUS and left `client.sqlite` incomplete

**Found by** a model-run test of homes on full disks. After `channel leave`, `identity export` crashed and a plain copy was corrupt, until space was freed.

**Cause.** A copy-on-write file system needs space to overwrite a block. Reserving only the file's growth let a checkpoint stop halfway, and a write
to the mapped `-shm` file failed with a signal.

**Fix.** On Btrfs, ZFS, bcachefs and Apple's systems, a commit needs 8 MiB of free space plus twice its growth, and an erasure 8 MiB plus twice the database.
With under 8 MiB the home opens in exclusive mode, which maps no file. Only Btrfs was tested.

**Cost.** One `statfs` per commit. On those file systems the last 8 MiB are unusable, and below them only one process at a time can open the home.

**Limit.** The check reserves nothing. Another program can fill the disk after it or while the home is open, and a large deletion can exceed the margin.

**Test:** `nearly_full_copy_on_write_disk_refuses_writes_and_is_read_without_a_mapped_file`.
`known_issue_disk_that_fills_during_a_checkpoint_leaves_the_file_incomplete` shows the limit with a file size limit, not on Btrfs. It does not show the SIGBUS.
