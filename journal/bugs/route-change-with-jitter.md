# A slower route with jitter was never adopted

**Found by** a model-run test of the message path. After the round trips between relays had risen to 400 to 520 ms, a catch-up on 2.9 MB took 185 to 251 s, against 17 s on new links.

**Cause.** [The detector](round-trip-rise-stalls-catch-up.md) needed eight pongs within 1/32 of their delay, so the route counted as a queue until the minimum had aged.

**Fix.** It also compares the minima of two consecutive batches of eight slow pongs, and adopts the lower if they are within 1/8 of the delay. Pongs count for that only
while no large frame waits on any link of the relay, because its own backlog could be the queue.

**Cost.** A queue of others' making with a constant minimum for 8 s passes for a route, until the next faster pong.

**Tests.** `catch_up_stays_fast_after_the_round_trips_rise_with_jitter` took 4 to 137 s without the fix. The real catch-up now takes 29 s on a loaded machine. `constant_minimum_is_a_route_unless_the_relay_has_a_backlog` covers the detector.

**Limit.** A backlog that starts before the route is adopted keeps it from being adopted: `known_issue_catch_up_is_slow_if_it_starts_as_the_round_trips_rise_with_jitter`.
Counting pongs during a backlog was not tried, since a slow uplink's own queue would then raise the minimum.
