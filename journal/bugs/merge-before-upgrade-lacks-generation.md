# An issuer of 0.4.0 got no generation from its upgraded partner

**Found by** a model-run test of two issuers, and confirmed with a test. After its own upgrade, such an issuer was refused a takeover although its ledger was complete.
With a rotation of the issuer's key in between, it derived another first generation instead, so both could take over and a code worked twice.

**Cause.** The [generation](two-takeovers-spend-code-twice.md) travelled in a page that 0.4.0 never asks for.

**Fix.** The first page of claims also has a record that encodes it. Release 0.4.0 stores that like a spent claim, in the same write as the others.
The first start of this release turns it into the stored generation.

**Cost.** Each merge by 0.4.0 copies a sixteenth of the ledger and rewrites its files. A takeover by 0.4.0 still records nothing.

**Tests.** The two `issuer_that_has_merged_before_its_upgrade_*` in `issuer::tests::partners`.
