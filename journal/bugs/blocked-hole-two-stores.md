# With three stores down, catch-up read only two of the other four

Found by a model's reading of the client, and reproduced in simulated time with stores that lack the message.

**Cause.** No store can complete such an epoch, so the phone stopped after two answers, unless the app had asked it to catch up.
An accepted message can be on just one of the four, and then came only with a later read.

**Fix.** Every such read asks enough stores to include one of each write quorum, or all that are reachable.

**Cost.** Up to twice the reads in a partition. They also moved the periodic reads into the window that
`idle_phone_reads_its_holes_within_ten_seconds_of_a_heal` had assumed to be quiet. A control run now finds that window.

**Test.** `hole_that_lacks_stores_is_read_from_each_reachable_one`.
