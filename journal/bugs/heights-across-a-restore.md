# Phones compared heights across a restore

**Found by** a model-run test of a restore from a chain that ends below a height that phones have seen.

- A home whose takeover was undone said `active` and `is_taken_over`, but could neither send nor receive.
- A running client could not send until its process ended.

**Cause.** An answer below `included_height` was ignored and reported as current, and a root below it could not show an absence.
`Roots` kept asking for the changes since a height of the former chain.

**Fix.** The home stores the restore time of the chain that its height counts in. A later restore resets the height to 0, and an
answer from an earlier chain is undecided. So is an ignored answer with another leaf. `Roots` drops its bucket, paths and confirmation
when the directory's restore time changes.

**Cost.** One download of the bucket per restore. Registrations and imports were [fixed later](new-height-reset-on-restored-chain.md).

**Tests:** `home_takes_over_again_after_a_restore_below_its_height`, `former_leaf_from_a_lagging_or_revoked_chain_is_undecided`,
`running_phone_fetches_its_whole_bucket_after_a_restore` and `running_phone_notices_that_a_shorter_chain_has_undone_its_takeover`.
