# A home stayed `refunded` after a restore had undone its withdrawal

**Found by** a model, as a lead that a test against the model registry confirmed. `status` showed `refunded` as current until `refund` was run.

**Cause.** `refresh_membership` treated `Refunded` as final, and made no request.

**Fix.** The home caches the restore time of the chain that has certified the refund. A refresh fetches a relay's view, which names no member, and asks the registry
only if the signed directory has a later restore. It fails if the view is outdated or has an earlier one.

**Cost.** A refunded home needs the network for `refresh_membership`, `register` and `take_over`, and its `status` waits up to 5 s while offline.
On a network that has ever been restored, a home names itself once more if its answer came from `withdraw` or an earlier release.

**Tests:** `refunded_home_is_active_after_a_restore_has_undone_its_withdrawal`, `refunded_home_names_itself_once_per_restore_and_is_undecided_on_an_old_chain`.
