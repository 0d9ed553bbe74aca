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

**Fix.** It first posts an empty object, and stores the credential only once a connection was established and no status 502 to 504 came back. A kill or a concurrent call cannot
make that record wrong, because nothing is released.

**Rejected.** Releasing the credential after a refused connection needs a record of all attempts, and misses a kill during a connection's timeout.

**Cost.** One more round trip. A repeated `register` needs the credential again if no earlier call has reached the issuer. Any other HTTP server at the
issuer's address counts as the issuer, and an error that does not say that the credential is unspent still binds the home.

**Test:** `home_takes_another_network_after_its_issuer_has_refused_every_connection`.

**Failed attempt.** The first fix sent a `HEAD` request before each attempt, and accepted any response. A model-run test of it with reverse proxies found three faults.

| Symptom | Cause | Fix |
|---|---|---|
| `register` never succeeded behind a rate limit without a burst | Each check took the proxy's only token | A home that has stored its credential makes no check |
| It never succeeded behind a proxy that redirects other methods to an unreachable site | The check failed to connect there | The check is a `POST` |
| An issuer that was down behind its proxy bound the home | Status 502 counted as an answer | Statuses 502 to 504 count as unreachable |

**Tests:** `retries_of_a_registration_use_one_request_of_a_rate_limit_each`, `home_takes_another_network_after_its_issuer_was_down_behind_a_proxy`.

**A rate limit that answers 403.** Another model-run test found that the refusal released the credential, so every call repeated the check and failed. The home now records
a refusal that lacks the issuer's error body, and checks no more after one. `registration_that_a_rate_limit_has_forbidden_is_repeated_without_a_check` fails without that.

The first form recorded any successful check. A further test showed that a refused code and a later outage then bound the home, without any proxy.
`home_takes_another_network_after_its_issuer_has_refused_a_code_and_gone_down` covers that. After a proxy's refusal it stays open:
`known_issue_home_keeps_a_network_whose_proxy_has_refused_a_code_and_gone_down`.

**Open.** Behind a limit without a burst, the first call can still fail: `known_issue_first_registration_uses_two_requests_of_a_rate_limit`. Undoing the check would bring back
a lock that no repetition mends. A proxy that reports an outage by closing, by silence or with another status still binds the home:
`known_issue_home_keeps_a_network_whose_proxy_reports_an_outage_with_another_status`. Counting those as unreachable was not tried, because a proxy that drops only the invalid check would then block every registration.

A last model-run test found a proxy whose 403 has a JSON `error`. That passes for the issuer's refusal, so every call checks again and fails, which 0.2.0 did not:
`known_issue_each_registration_uses_two_requests_of_a_rate_limit_that_answers_in_json`. An untried fix is to skip the check after any refusal, and to release a new credential if every attempt failed to connect.
