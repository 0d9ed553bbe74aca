# Copies, snapshots and reused leaves got an honest member slashed

**Found by** reading `takeover.md`, which lists these as left, and by a model-run test of homes, which rolled back an ext4
image and was slashed at the 11th message.

**Cause.** Only a home that had exported divided its ids with others. A snapshot restores the stamp file together with the
database. A takeover could draw the leaf of a home that had not looked since.

**Fix.** Every home divides its ids. The number of bindings is mirrored in a file in `/dev/shm` (the temporary directory on
other systems than Linux), and a database that is behind it takes over like a copy. That file does not outlast a restart of
the machine, so a home that is older than the start uses no epoch that was open then. A home remembers the last 16 leaves of
other homes, passes them on in its code, and has the registry avoid them.

**Rejected.** A mount id in the stamp differs for each container, so each such run would lose an epoch, and it shows no
rollback without an unmount. Only repeating a takeover that ends on a remembered leaf would never end where all free leaves
are remembered, so the registry opens another bucket then. The first version forgot the leaf that a takeover vacated, unless
another call had stored it.

**Cost.** Cut off from the registry, every member has ids 0 to 9 only. The zone-cut scenario's model counted 20 and failed,
and now counts 10. Each takeover halves the quota for one lease. Nothing is sent in the first epoch after a boot.

**Left.** A snapshot that includes the machine's memory restores everything that a program can read. A rollback without a
restart is also missed if the counter is gone, as in a new container. A takeover can still draw the leaf of a home that it has
never heard of; the registry would have to store each member's earlier leaves, which was not tried. `bugs/undetected-copies.md` has since
narrowed the slashing of both to its open cases.

**Test:** `home_that_never_exported_and_its_copy_use_different_ids_across_a_cut`,
`takeover_does_not_end_on_the_leaf_of_an_earlier_home`, `relocation_skips_the_avoided_leaves` and `store::rollback_tests`.
Each fails without its fix. The ext4 script passes on real processes. The rule for a boot has only its unit test.
