# A refused empty credential blocked `identity import`

**Found by** a model-run test of membership. After `register --credential ""`, the home refused every import.

**Cause.** The empty string also marked a home that 0.2.0 had left unregistered, whose credential is unknown. Conversely, one
refused credential cleared that marker, so that an import could discard keys that a code had paid for.

**Fix.** The marker has its own column, which no refusal clears.

**Tests:** `refused_empty_credential_does_not_block_an_import` and
`refused_credential_does_not_release_keys_that_an_earlier_one_may_have_paid_for`. Both fail on the earlier code.
