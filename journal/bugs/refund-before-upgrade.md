# `take_over` did nothing in two homes that had claimed one refund with 0.2.0

**Found by** a model-run test of membership. After the upgrade, `identity take-over` succeeded, and the other home stayed active.

**Cause.** 0.2.0 let both homes take the new leaf for their own, and a home that holds its leaf skips the relocation.

**Fix.** The database does not show which homes are affected, so the first explicit takeover of any upgraded home relocates.

**Limit.** The two homes are indistinguishable from one until either takes over. The changelog tells users to do so.

**Cost.** That takeover has the usual wait and the halved quota, even if the home was the only one.

**Test:** `first_explicit_takeover_after_the_upgrade_relocates_the_member`. It fails on the earlier code.
