# A clock that jumps ahead without any relay ends a lifetime early (open)

**Found by** the fault check (`C.lifetime`, 1 of 122).

**Symptom.** The clock of a phone without any relay jumped ahead by 100 s. A text with a lifetime of 40 s expired after 29 s, and was never sent.

**Cause.** An expiry waits 15 s for the network time, and then follows the phone's clock. The core has no other clock, so a jump looks like a sleep.

**Options, neither built.**
- Expire only under a network time. No text would end early, but an offline phone would never report an expiry, which `lifetime_ends_although_no_relay_tells_the_time` requires.
- Give the core a monotonic clock that counts sleep, and store it with the boot's id. That changes the interface of every driver.

**Test.** `known_issue_clock_that_jumps_ahead_without_a_relay_ends_a_lifetime`.
