# A takeover after a restore drew the leaf of an undone one

**Finder.** A model-run test of moves between homes.

**Symptom.** A restore from a stale chain undid a takeover. The member's next takeover got the same leaf, both homes were
`active`, and the member was slashed.

**Cause.** A home recognizes its claim by the leaf index. The restore avoided former leaves only if the chain had known gaps. A chain
that ends early has none, so the allocator repeated its order, for registrations too.

**Fix.** No restore can prove that its chain is the newest, so each continues 16 buckets above the tree, at a position that depends on
the restore time. Takeovers never get a lower leaf, and registrations only once the new buckets are full.

**Tests.** `restores_from_a_stale_chain_repeat_no_leaf_of_an_undone_takeover_or_registration`, and the former known issue
`takeover_after_an_incomplete_restore_avoids_a_former_leaf_of_an_emptied_bucket`.

**Cost.** Members that join or move after a restore share their bucket with few others at first.

**Open.** A lost leaf above the skipped buckets can return by chance:
`known_issue_takeover_after_a_restore_can_draw_a_lost_leaf_above_the_skipped_ones`. The registry cannot know such leaves.

A forced recovery skips no leaves, so the next takeover draws the leaf of a lost one:
`known_issue_takeover_draws_the_leaf_of_one_that_a_forced_recovery_has_lost`. Neither case [costs the stake any more](takeover-draws-held-leaf.md).

**Not tried.** Every home could take over again after a restore. That needs the restore time in each claim, and sends all members to
a registry that has just recovered.
