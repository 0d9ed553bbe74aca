# A later takeover drew an earlier home's leaf, and the member was slashed

**Found by** a model-run test of membership. One code was imported three times, with 1,021 registrations before the third
import. The first and the third home both got leaf 1, and used the same ids.

**Cause.** A home recognizes its claim by the leaf index alone, and `avoided_leaves` lists only the leaves that it has seen.

| Option | Objection |
|---|---|
| The registry stores each member's earlier leaves | A new table, which restores must carry too. |
| A relocation number that homes compare | A sender sees only its bucket. Asking the registry in each epoch would name the member. |
| Each new leaf has a higher index | Relocations cost no stake, so a few members could grow the tree without bound. |
| Each relocation adds 1 to the index modulo 64 | Chosen. The leaf itself is the relocation number, and needs no state. |

Only the last was built. It applies from the first version 2 checkpoint, so that stored logs replay unchanged.

**Siblings.**

- A restore from an incomplete chain forgets relocations, and the next one drew the forgotten leaf. Such a restore now opens new
  buckets, and reuses the published tree's leaves last.
- A copy that registered and took over during its original's `register` shared its leaf with the original, which got the current
  leaf as its answer. A spare bit of the member's record now marks a relocation, `Registered` reports it, and the original then
  needs a takeover.

`bugs/takeover-draws-former-leaf.md` has since replaced this rule and its tests.

**Limit.** A leaf can return after a multiple of 64 relocations, and leaves from before the upgrade or a restore are outside the
sequence. A tree with no free leaf of the residue gives any other.

**Cost.** A relocation opens a bucket once its residue has no free leaf. By calculation, that is up to about 64 members early
for each open bucket, and members that gather on one residue can make the tree 64 times as long as their count. After an
incomplete restore, new members start in a bucket of their own.

**Tests:** `member_gets_no_leaf_twice_in_63_relocations` and
`takeover_after_a_restore_avoids_the_leaf_of_one_that_the_chain_has_lost` fail on the earlier code.
`copy_that_takes_over_during_the_registration_of_its_original_is_the_only_sender` was an expected failure.
`every_replica_tells_a_repeated_registration_of_a_relocation` and
`relocation_under_a_version_1_checkpoint_replays_to_the_first_free_leaf` cover the replicas and old logs.
