# A fanout with a full disk and broken links never polled

Found by a model-run test of the relay's fixes. Three of 16 real relays had full disks and lost six links each, and messages were 53 to 92 s late.

**Cause.** A fanout did not [poll](fanout-with-broken-links.md) a prefix of its own store, which announces what it backfills. A full store backfills nothing.

**Fix.** It skips the prefix only while its own store is storing. Full stores keep their turn in the polls, because they can hold earlier messages.

**Cost.** Those prefixes are listed every 3 s while two of their stores are unreachable.

**Test.** `fanout_whose_own_store_has_a_full_disk_polls_another_store` failed without the fix. On real relays the slowest delivery now took 3 s, in two runs.
