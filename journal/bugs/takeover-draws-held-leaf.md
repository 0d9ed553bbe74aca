# A takeover could draw the leaf of another home, and get the member slashed

**Found by** model-run readings of `bugs/takeover-draws-former-leaf.md` and `bugs/restore-redraws-leaf.md`, each shown in a test of the registry.
On real processes, a rollback of all five relays gave two imports leaf 1. Both stayed connected, and their ninth message got the member slashed. With the fix, the later home took over.

**Cause.** A home recognizes its claim by the leaf index. The registry avoids a member's former leaves, but knows neither those that were vacated under 0.2.0 nor
those of a history that a forced recovery or restore has lost.

**Fix for the upgrade.** The first cut of version 2 is a new log entry, `UpgradeCut`. After it, no relocation takes a leaf of a bucket that was open before. Logs
without that entry replay as they did, so a registry that an earlier build of 0.3.0 has upgraded lacks this guard. A model-run reading found that a leader
could commit a takeover ahead of that entry. It now answers `NOT_READY` until then: `leader_takes_no_relocation_before_the_upgrade_cut`.

**Fix for a lost history.** No allocator can avoid such a leaf. Its state is the same whichever leaf the lost takeover drew, and enough lost changes can have led to any.
A home that has taken over therefore reserves every nullifier. Of two on one leaf, one learns of the other before it reveals a second share, and takes over.
The home that registered needs no such rule, because identity codes and copies carry its leaf among the last 16 to avoid.

| Option, not built | Objection |
|---|---|
| A leaf that depends on the request's nonce | The chance only falls to one in the number of free leaves. |
| The home compares a number that is unique to its takeover with the registry | No event tells it of a forced recovery. It would ask before each epoch's first send, and name the member. |
| That number in a second leaf of the bucket | It would also displace the earlier home at once. But each takeover needs two leaves, and restores and withdrawals need leaves without a member. |

**Cost.** Each message of a home that has taken over takes one more round trip: a p50 of 590 ms against 350 in the simulation. After an upgrade, takeovers start in an empty bucket.

**Open.** Both homes stay `active` until they pick one id, and the earlier one can then displace the later. The registry's two expected failures remain for that.

**Tests.** `takeover_draws_no_leaf_that_was_vacated_before_the_upgrade` was an expected failure. `home_that_has_taken_over_reserves_although_it_stays_connected`,
`relocation_after_an_upgrade_without_an_upgrade_cut_replays_to_the_first_free_leaf`.

**Considered later, and not built.** A forced recovery could skip 16 buckets as a restore does. That needs a new log entry, which stops replicas of earlier builds, and every
forced recovery would then send members to empty buckets, although only a rollback of all relays loses an answered takeover. Such a rollback needs no `force-recovery` if half of the other
relays share it, so the case would remain.

**Failed attempt: a marker leaf.** The registry's half was built. A relocation took a leaf whose neighbor was free, and wrote a hash of the commitment and the request's nonce
into that neighbor. The member's next relocation or its withdrawal emptied both. Six of the 45 registry tests of relocations, restores and formats then failed.

| Failure | What a fix needs |
|---|---|
| A stored relocation replays to other leaves, and so to another root (four tests). | A new log entry that turns markers on, and a flag in each member's record and in the snapshot. Replicas of earlier builds stop at it. |
| A restore takes each marker for a member without a registration, and reports the chain as incomplete (two tests). | Deltas that name their markers, which is a new checkpoint version. |

Each takeover also changes up to four leaves instead of two, so a checkpoint has capacity for as few as half as many. The home's half was not built: it must store its marker, which changes
its database, and compare it in each epoch. The attempt was dropped, since those three format changes could not be tested in the time left. Nothing showed that it cannot work.

No fix in the home alone was found. After a forced recovery, the root and the bucket can equal those of the lost history, so the home sees no difference.
