# One member's subscriptions blocked the others' sends

Found by a model-run test of the limits and guards. A member subscribed to its own 20 large messages again and again. Another
member's send then took 38 s, and links between relays closed.

**Cause.** A replay of 1.3 MB cost a request of 100 bytes, and only the relays' bandwidth budgets paid for it. A fanout queued
deliveries until the link's limit closed the link.

**Fix.** The proxy charges the first 1.5 MiB of each subscription to a quota of the admission. It cannot tell a replay from a live
delivery, and charging everything would have cut off an honest reader of a channel with over 1 MiB/s. Where flow control would
overflow, the fanout ends the subscriptions with the most waiting bytes instead. The other member's send now takes 0.4 s.

**Cost.** One map lookup for each delivery at the proxy. A phone whose subscription is ended subscribes again or reads the stores.

**Tests.** `repeated_subscriptions_use_up_a_quota_and_a_busy_one_does_not`, and
`repeated_replays_are_ended_before_they_overflow_the_link`, in which 135 MB bypassed flow control without the fix.
