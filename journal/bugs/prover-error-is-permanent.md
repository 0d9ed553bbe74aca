# One failed read of the proving key stopped all sends of a home

**Found by** a model-run test of apps and the terminal commands. After 3 s without a free file descriptor, neither the app nor
another process on its home could send.

**Cause.** The prover cached the error. The failing process kept `owner.lock` and answered pings.

**Fix.** Only a loaded key is cached. An owner that is pinged during its pause after any failure releases the lock, so the other
process does the work or learns the cause. Leaving pings unanswered would not do, because each retry answers some.

**Cost.** Processes that share a fault pass the lock around until it ends.

**Tests:** `app_sends_once_its_proving_key_is_readable_again`, `failing_owner_leaves_the_home_to_another_process`.
