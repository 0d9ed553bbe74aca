# After a restore, `register` reported success and did nothing

**Found by** a model-run test of the registry.

**Cause.** It returned on the stored state `active`.

**Fix.** A registered home refreshes its state first, and registers again if it is unlisted.

**Cost.** `register` on a registered home needs the network.

**Test:** `registration_after_a_restore_does_not_trust_the_stored_state`.

It fails on the earlier code. The script that showed the bug passes on real processes.
A restore now keeps such members, so that script no longer needs this fix; only the test shows it.
