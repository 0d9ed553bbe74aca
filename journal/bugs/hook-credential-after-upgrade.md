# A hook credential that 0.2.0 has spent works once more in another spelling (open)

**Finder.** A model-run test of the documented upgrade.

**Symptom.** `ABC` was spent with 0.2.0. After the upgrade, with a hook whose canonical spelling is `abc`, `abc` bought a second voucher.

**Cause.** 0.2.0 recorded only a truncated hash of the submitted spelling, and accepted every other spelling itself.

**Why the issuer cannot fix it.** Only the hook knows which spellings are equal, and the hash does not give the spelling back. To the
issuer, a ledger with `ABC` looks like one with an unrelated credential, in which case `abc` must be accepted. Guessing spellings would
miss some, and refuse valid case-sensitive credentials. No attempt was made in code. The upgrade steps now tell the hook to refuse them.

**Test.** `known_issue_credential_from_before_the_upgrade_is_spent_in_every_spelling`.
