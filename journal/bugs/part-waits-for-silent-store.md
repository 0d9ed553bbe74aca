# A part waits half a minute for a silent store

**Found by** `upload_survives_dead_silent_and_full_stores_and_a_dead_transfer_proxy`, after other random draws: 50.7 s against a limit of 45.

**Cause.** With two full stores, a part needs all the others. A silent one counted toward its quorum through timeouts of 4, 8 and 16 s. Each of the parts that then failed
together doubled the delay before the next id.

**Fix.** While other relays can replace its store, a shard no longer counts after two failures. Parts that were under way together count as one failure.

The slowest of that test's first 12 seeds now takes 25.5 s. Four of the first seven had taken over 35 s.
