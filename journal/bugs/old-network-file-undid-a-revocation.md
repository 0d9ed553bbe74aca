# An edited old network file undid a revocation

Found by a model-run test as an operator. The root key and its successor are kept offline in two locations, each with a copy of the network
file. After enough edits of an outdated copy, or one `rotate-root`, `keys publish` succeeded and a revoked delegate signed commands again.
A revoked issuer key would have returned in the same way. `keys fetch` could likewise drop an unpublished revocation without a word.

**Cause.** Lists were compared by their serial, which says nothing about two copies that have diverged.

**Fix.** The grants name the last 16 lists from which they were edited. `publish`, `fetch` and `network restore` refuse a list that does not descend from
the one that it replaces. `--discard-published` or `--without-chain` overrides that after a theft. The registry does not check, because a thief could then block a rotation.

**Rejected.** A list of revoked keys would grow without bound, and would not notice a lost delegate or issuer key.

A copy from before a restore was published too, and would have been handed out without revoking the former replicas. `publish` now refuses it, as `fetch` did.

**Test:** `successor_recovers_the_network_from_a_thiefs_restore_with_a_backup_from_before_all_key_changes` has each case.
