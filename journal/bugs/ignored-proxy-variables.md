# `register` bypassed the proxy variables

**Found by** a model-run test of the known issues. With `HTTPS_PROXY` set, the issuer saw the address beside the invitation code.

**Cause:** Only the home's SOCKS5 proxy is used.

**Fix:** `register` and `refund` refuse if a variable applies to the issuer and the home has no proxy. A warning would come too late, and following the variable would leave the relays direct.

**Cost:** A user who wants a direct connection has to unset the variable.

**Test:** `variable_applies_by_scheme_and_host`.
