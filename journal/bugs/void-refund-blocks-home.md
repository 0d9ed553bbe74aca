# A home whose refund was void took no new code

**Found by** a model-run test of keys. The issuer had paid a refund, and its key was revoked before the successor was registered. `refund` and `register` then failed for good.

**Cause.** `register` asked for a voucher only in a home without a membership.

**Fix.** In a refunded home, `register` with a credential first claims the refund. If that is void, the credential buys a voucher for the same
successor identity, so the member's other devices follow with `refund`.

**Cost.** None.

**Test.** `home_with_an_unregistered_refund_spends_a_new_code_only_after_a_revocation`.
