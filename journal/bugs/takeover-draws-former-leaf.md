# A takeover could still draw a displaced home's leaf, and the rule against it could bloat the tree

**Found by** a reading of `bugs/third-import-same-leaf.md`. Its rule added 1 to the leaf index modulo 64, so a leaf returned after
64 takeovers, or after a restore that had lost one. Members that gathered on one residue used only 16 leaves of each bucket: in a
test, 17 members opened a second bucket.

**Cause.** The registry did not know which leaves a member had held.

**Fix.** A relocation stores an 8-byte hash of the commitment and the vacated leaf in the table of spent vouchers, and takes the first
free leaf without such a hash. A restore rebuilds the hashes from the deltas. If it lacks a delta, later relocations take only
leaves beyond the published tree. The residue rule is gone. A sibling: a restore cleared the mark of a relocated member.

A member that never gets a leaf twice could grow the tree without bound. So a relocation tries 64 free leaves, and opens a bucket only
while at most 1,024 are free. Otherwise it is refused. In a network in which nothing else changes, that takes about 1,000 takeovers.

**Cost.** 8 bytes per takeover for good, and up to 128 lookups. The snapshot has one more number. After an incomplete restore, a member
that takes over is in a new bucket with few others.

**Limits.** A registry of 0.2.0 stored no hashes. `bugs/shared-leaf-after-upgrade.md` has what a home that it displaced does. The
published tree ends with its last occupied bucket, so a leaf in a lost delta is not excluded if all buckets from its own on were emptied.

**Tests.** `member_gets_no_leaf_twice`, `relocations_of_members_with_chosen_leaves_open_no_bucket` and
`no_takeover_after_a_restore_gets_a_leaf_that_the_member_has_held_since_the_backup` fail on the earlier code.
`endless_relocations_of_one_member_are_refused_instead_of_growing_the_tree` covers the bound. The client's expected failure made
a model registry hand out a former leaf, and was deleted.
