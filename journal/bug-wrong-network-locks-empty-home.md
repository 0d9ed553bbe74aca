# A wrong network file locked an empty home

Found by a model-run test of the clients. After one failed `identity import` or `register` with another network's file, the home
refused the correct file.

**Cause.** `Client::create` bound the database to its network for good.

**Fix.** `Client::create` moves a database that has no registration, reserved credential, voucher or message to the new network. It
keeps the keys and channels, and drops the cache and times. A client of the former network may still be open, so each write and each
read of the member checks the network. The database changes before the file, so a repeated call completes an interrupted one.

**Cost.** One query for each of those checks. A credential whose request got no answer may be spent, so that home keeps its network.

**Tests.** `home_takes_another_network_unless_it_may_hold_a_stake` and
`client_of_the_former_network_can_neither_store_nor_load_a_member` fail without the fix.

## An issuer that was never reached

**Cause.** `register` stored the credential before its first connection, and a stored credential counts as spent.

**Fix.** It first sends a `HEAD` request without the credential, and stores that only once a connection was established. A kill or a concurrent call cannot
make that record wrong, because nothing is released.

**Rejected.** Releasing the credential after a refused connection needs a record of all attempts, and misses a kill during a connection's timeout.

**Cost.** One more round trip. A repeated `register` needs the credential again if no earlier call has reached the issuer. Any HTTP server at the
issuer's address counts as the issuer, and an error that does not say that the credential is unspent still binds the home.

**Test:** `home_takes_another_network_after_its_issuer_has_refused_every_connection`.

## The check used up a proxy's rate limit

**Found by** a model-run test of that fix. Behind nginx with `limit_req` and no burst, `register` never succeeded.

**Cause.** Each attempt began with the `HEAD` request, which took the proxy's only token.

**Fix.** A home that has stored its credential sends no `HEAD` request, so a retry is one request.

**Test:** `retries_of_a_registration_use_one_request_of_a_rate_limit_each`.
