# `replace-replica` neither cancelled nor redirected right after a restart of the replicas

**Finder.** A model-run test of the operator's tools.

**Symptom.** The reverse command retried until its timeout, and the replacement stayed pending.

**Cause.** It planned once, from the status of a replica that had not applied its log, and then signed that plan with any later
sequence number.

**Fix.** It plans from a status that names a leader, and signs with the number after that status. If the number is taken, it plans again.

**Test.** `replacement_is_cancelled_by_a_command_that_starts_while_the_replicas_recover`, on real processes, fails without the fix.
A first version passed without it, until it gave the other relays time to notice the crashes.
