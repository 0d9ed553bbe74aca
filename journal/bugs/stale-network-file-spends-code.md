# `register` with an earlier network's file spent the invitation code

Found by a model-run test of the clients. Two networks had one issuer URL. With the earlier one's file, `register` got an invalid
voucher, and the code was then refused with 409.

**Cause.** The request named no network, so the issuer spent the code on a value that was blinded for another.

**Fix.** The request has a `network_id`. The issuer refuses another with 403, before its hook and ledger. All members send the same
value, so it links nothing. A refund was already bound to the network by its signature.

**Limit.** The field is optional, so that 0.2.0 keeps registering. The check needs both the phone and the issuer to be upgraded: a
blinded value does not show its key.

**Test.** `request_for_another_network_leaves_the_code_unspent` fails without the fix.
