# A catch-up returned `Incomplete` while `list_expired` was empty

A lead from a model-run test of the clients, reproduced in a test of a home.

**Cause.** A catch-up skips epochs by the network time. `list_expired` used the verified time, which can be an epoch behind.

**Fix.** `wait_until_caught_up` stores the end of the epochs that it has skipped, at most one epoch beyond the verified one, and
`list_expired` includes them. `listen` looks for periods once more after its timeout.

**Cost.** A wrong network time can get one epoch reported early, which the phone has then skipped too.

**Test.** `catch_up_lists_the_expired_epoch_that_it_has_skipped_ahead_of_the_verified_time` fails without the fix.
