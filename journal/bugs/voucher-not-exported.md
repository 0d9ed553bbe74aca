# A moved member could not register again after a restore

**Found by** a model-run test of the operator's tools. In a home that had imported the identity, `register` asked for a code.
A member that a refund had paid for has none.

**Cause.** The identity code lacked the voucher.

**Fix.** It has an optional field for the signature, which older programs ignore. A home that imported an older code still
lacks it.

**Cost.** The code is longer by one signature, which has the size of the issuer's key.

**Test:** `moved_member_registers_again_after_a_restore_without_a_code`.

It fails on the earlier code. The script that showed the bug passes on real processes.
A restore now keeps such members, so that script no longer needs this fix; only the test shows it.

It was later shown on real processes. An invited and a refunded member joined eight relays of 0.2.0 after the backup, and moved with this
version's codes. After a restore with `--allow-incomplete-chain` both were `unlisted`, registered without a credential, and sent.
