# A proxy's burst passed every second hop before the throttle

**Found by** a model's reading of [the second hop](coordinator-sees-proxy.md). In a unit test, one hop passed 1,000 messages of one proxy at once.

**Cause.** A hop throttles a proxy only after the coordinator has refused one of its messages. Until then only its memory limit applied.

**Fix.** A hop limits the unanswered messages of each proxy, coordinator and priority to 1,024 divided by the reachable relays, and at least 4.
All hops together then pass about as many as a coordinator's queue holds, as a direct link would. Further ones need an answer, and a refusal
starts the throttle. A cancelled message still counts. Unlike a fixed rate, this follows the coordinator's speed.

**Cost.** An honest proxy gets `OVERLOADED` beyond 51 open messages on one such path among 20 relays, and beyond 4 among 400. Its phone then
tries another hop. Above 256 relays, the minimum lets the sum exceed the queue: 1,600 among 400.

**Test.** `burst_of_a_proxy_is_limited_until_its_coordinator_answers` failed without the fix. It did not run on real processes, which would need a
modified proxy.
