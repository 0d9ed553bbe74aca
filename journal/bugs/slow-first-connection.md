# `register` took 11 s with one reachable relay of nine

Seen once in a model-run test, and reproduced in simulated time.

**Cause.** Each further attempt waited 400 ms for every attempt in progress. Attempts to unreachable relays stay in progress until
their timeout, so the ninth started after 10.4 s in the test.

**Fix.** The delay is at most 800 ms, so the ninth starts after 6 s.

**Cost.** If all relays take 3 s for a handshake, a command makes five attempts instead of four (computed).

**Test.** `only_reachable_relay_of_nine_is_found_within_seven_seconds`.
