# A catch-up on a slow uplink held up every message for minutes

Found by a reading of the code, and reproduced in simulated time. After a day offline with 50 channels and 8 KB/s, a text waited
over 210 s, and the phone gave up working proxies.

**Cause.** A wave sent all its reads at once, 630 KB, and messages and probes queued behind them.

**Fix.** Reads wait while those under way take the uplink over a second and a round trip. The last upload gives the rate, and
the first window is 64 KiB. The text is now accepted within 15 s.

**Cost.** On a fast link the same catch-up takes one more round trip: 0.70 s instead of 0.65 s. Reads below 4 KiB are not counted.

**Test.** `text_is_accepted_beside_a_catch_up_that_needs_minutes_of_the_uplink`.
