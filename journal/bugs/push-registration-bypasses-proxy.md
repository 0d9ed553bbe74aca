# Push registration bypassed the SOCKS5 proxy

- **Found by:** a model-run test of apps, with a firewall that counted connections.
- **Symptom:** `enable_push` resolved a relay's name locally and fetched the member's bucket over a direct connection.
- **Cause:** `request_test_push` dialed with `Client::environment`, whose dialer ignored the home's proxy. An app's own `Session` did the same.
- **Fix:** the client's environment has a `HomeDialer`, which reads the stored proxy at each dial and holds the only reference to the direct dialer.
- **Cost:** one database read for each dial of an app's `Session`.
- **Rejected:** changing only that call, which leaves the direct dialer to the next caller.
- **Test:** `socks::every_call_works_where_only_the_proxy_is_reachable` in `selkie-cli`.
