# A phone that woke in a partition held its message for up to 2 s

**Found by** the simulation of a zone cut, once its phones woke before each send. All 16 seeds missed the deadline of 2 s. The one that was
repeated without reservations missed it too.

**Cause.** Without a recent checkpoint, two proxies must confirm that the epoch has opened. A wake asks only one for the time. The next request
waited for the phone's quota of views, which its polls use up in a partition.

**Fix.** A message that waits for that confirmation asks the proxies that have not given the time since the wake, outside the quota.

**Cost.** One more view from each other proxy, after such a wake.

**Test.** The zone cuts of `every_promise_holds_while_phones_reserve_their_nullifiers`.
