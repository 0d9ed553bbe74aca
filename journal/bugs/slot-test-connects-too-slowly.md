# A test of full connection slots hung on a busy core

**Found by** repeated runs of the relay's `runtime` tests on one contended core.

**Cause.** The test opened 1,100 sockets and waited until the relay shed one. They overflow its queue only if they arrive much faster than its 500 turns a second, and they do not fill its 2,048 slots.

**Fix.** The test opens further sockets until one is shed. Its assertions and timeouts are unchanged.

**Test.** `newcomer_behind_a_bots_address_and_relays_get_in_while_every_slot_is_taken`.
