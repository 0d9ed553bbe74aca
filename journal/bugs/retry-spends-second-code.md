# A repeated registration spent a second code

**Found by** a model-run test of homes. `register` got its voucher and found no registry. The retry needed a code again, and
spent a different one too.

**Cause.** The voucher was stored only after the registry had answered.

**Fix.** A voucher or refund is stored as it arrives. If the issuer's answer was lost, the stored credential is sent again
before any other.

**Cost.** The database holds the credential until the voucher arrives.

**Test:** `repeated_registration_spends_no_second_code_wherever_the_first_ended`.

It fails on the earlier code. The script that showed the bug passes on real processes.
