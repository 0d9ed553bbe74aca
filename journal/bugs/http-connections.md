# Silent HTTP connections disabled the issuer or a relay

Found by a model-run test of the limits and guards. About 1,000 idle connections stopped the issuer, and 12,700 to the metrics
port left a relay without file descriptors for its store.

**Cause.** `axum::serve` has neither a limit nor a timeout.

**Fix.** One accept loop for both. A connection serves one request and lives for at most 30 s, and one beyond the limit
closes the oldest. A semaphore was the other option, but idle connections would then make real requests wait. The issuer
also answered some malformed bodies with 415 or 422, and now gives the documented 400.

**Cost.** No keep-alive. A flood of over 512 connections during one request closes that request, which is safe to repeat.

**Tests.** `new_connection_displaces_the_oldest_silent_one`, `silent_connection_is_closed`.
