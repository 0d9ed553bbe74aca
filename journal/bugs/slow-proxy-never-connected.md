# A phone never connected through a slow proxy

**Found by** a model-run test of other messengers' bug reports. With 13 s per CONNECT, every dial was abandoned.

**Cause:** The proxy's delay counted against timeouts of at most 12 s.

**Fix:** `Dialer::get_max_delay` is 120 s for SOCKS5. After a dial has timed out, later ones get twice its duration on top, up to that limit, and a success shrinks the allowance. A fixed 120 s would let six silent relays occupy all dials for that long. The issuer and the gateway get the whole delay.

**Cost:** Behind a proxy, a silent issuer or gateway is reported two minutes later.

**Test:** `dial_outlasts_the_delay_of_a_slow_proxy`.
