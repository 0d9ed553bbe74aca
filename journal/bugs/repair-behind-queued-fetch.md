# One queued fetch stopped a repair beside an overload

Found by `old_epochs_are_repaired_beside_an_overload`, which had 42 of 91 messages after a new disk write had moved its random stream.

**Cause.** On a slow link a store makes one oversized fetch at a time, until the finished fetches show that responses queue. Here that one
fetch waited 27 s in its source's queue, so none finished, and no other source was asked.

**Fix.** The age of the unanswered fetch counts too. It applies only while the relay's links are slow, which one liar cannot cause.

**Rejected.** A threshold of 4 s in place of 8 s also passed, but leaves the stall whenever the earlier fetches were fast.
