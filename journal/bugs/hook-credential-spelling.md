# Each spelling of a credential bought a membership

Found by a model-run test of phones' homes. With a hook that parses a UUID, one payment registered three members.

**Cause.** The issuer spent the hash of the submitted bytes, and only the hook knows which spellings are equal.

**Fix.** The hook's response may have `credential`, the canonical spelling. The issuer spends that and then the submitted one, so
a retry needs no further call. A hook that accepts several spellings and returns none is still open to this: the issuer cannot
fold case itself, because other credentials are case-sensitive.

**Cost.** A second ledger record where the spellings differ. A response over 256 KiB counts as a failure of the hook.

**Test.** `every_spelling_that_the_hook_maps_to_one_credential_buys_the_same_voucher`.
