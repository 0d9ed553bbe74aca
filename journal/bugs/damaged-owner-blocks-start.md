# A relay refused its own damaged data directory

Found by a model-run test with random damage: a flipped bit in the owner's record, and a truncated list of incarnations.

**Cause.** The check for directories of 0.2.0 also ran after damage to the owner, and took a torn list for a whole one.

**Fix.** It runs only without an owner's file, and only on a list without a torn end.

**Cost.** Another relay can take a directory whose owner's record is damaged.

**Test.** `damaged_claims_or_a_damaged_owner_refuse_no_relay`.
