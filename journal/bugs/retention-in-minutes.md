# A retention of 6m deleted all but six minutes

**Found by** a model-run test of the program.

**Cause.** `m` means minutes to the parser and months to many users, and `settings --keep-history` deletes at once.

**Fix.** The option refuses `m` as its only unit.

**Tests.** `retention_in_minutes_needs_an_unambiguous_unit`.
