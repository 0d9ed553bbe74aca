# After one mistyped credential, `register` never sent the right one

**Found by** a model-run test of membership, with a hook that answers 500 to a credential that it cannot parse.

**Cause.** A stored credential is sent before a new one, and only a final refusal released it. The issuer turns a hook's 500
into the retryable 502.

**Fix.** The issuer asks its hook only about a credential that it has not spent, so its own 502 releases the credential too.
The phone recognizes it by its `error`. A reverse proxy's 502 can hide a spent credential, and releases nothing.

**Cost.** After an outage of the hook, `register` needs the credential again.

**Test:** `credential_on_which_the_hook_fails_is_replaced_by_the_next`. It fails on the earlier code.
