# An import destroyed a registration that had cost a code

**Found by** a model-run test of homes. After a failed `register`, `identity import` deleted the keys that the invitation
code had paid for.

**Cause.** Any unregistered identity counted as replaceable.

**Fix.** The credential is stored before the issuer sees it, and forgotten if the issuer refuses it. While the home has a
credential or a voucher, its keys are not replaced.

**Cost.** The import is also refused if the issuer was unreachable, and in a home that 0.2.0 left unregistered, because
neither can tell.

**Test:** `import_keeps_a_registration_that_has_cost_a_code`.

It fails on the earlier code. The script that showed the bug passes on real processes.
