# Tests that survive a change of timing

## Problem

The failover tests pinned one to four seeds each, and one random stream drew the task durations, the traffic and the faults. Any change of
timing therefore drew other faults, so that a test passed or failed by chance. Five tests expected a miss, and failed when the system became faster.

## Design

- **Streams.** `RandomStreams` derives one generator for each purpose and machine. A seed's failed relays, channels and secrets no longer depend on the
  code under test. `Scenario` already had a stream of its own, which is unchanged.
- **20 seeds,** and the formerly pinned ones. Every message must arrive exactly once in each.
- **Scripts** give the causes that pinned seeds had once shown: a cell without a quorum, failed coordinators, the pause of all proxies, a message at the
  start of a cut, and a restart after a failed fsync.
- **Allowed misses.** A second has 400 deliveries, so one message decides its p99, and 20 seeds limit the slowest of 10,000 messages. Where a few seeds miss,
  `check_most_seeds` keeps the limit for the formerly pinned seeds, allows four misses among the others, and bounds those. At 8% of misses, more than
  four have a chance of about 1%.

## What remains by chance

The pinned seeds must still meet their limits by themselves. The split of the streams gave seed 1 a hard draw: its crash takes three seats of one cell, and all three
proxies of some phones. Its p99 is 594 ms of 600, while the median seed has about 480. Its pause took 2,256 ms until [conversations were probed](faster-failover.md).
Excluding phones without any working proxy would have weakened the test, and renaming a stream would only have drawn again.

Three expected failures of catch-ups on slower routes still rest on seeds, but fail the build only if all 20 become fast.

## Cost

A run with 80 relays took 11.6 s of CPU time, of which hashing the same tree for each phone was a sixth. The phones now share their cache. The rest is spread
over SQLite, allocation and the roles. The whole `failover` suite takes 4,500 s of CPU time and 4.4 GB of memory.
