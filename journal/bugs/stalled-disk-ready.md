# A relay with a hung disk stayed ready

Found by a model-run test of hosts' faults. With every fsync blocked on two of five relays, no send was accepted for 130 s, and all
five answered `/ready` with 200.

**Cause.** Only a write that had returned an error counted as failing.

**Fix.** A write that has run for 10 s counts as failing until it ends, and is logged. That covers the store's and the validator's
writes, and the checkpoints' for a relay without traffic. A failed checkpoint write counts too, because a later test found an idle
relay ready on a read-only disk (`relay_without_messages_is_not_ready_while_its_checkpoint_write_fails`).

**Cost.** A store whose write takes over 10 s refuses new messages until it ends.

**Tests.** `relay_is_not_ready_while_a_write_hangs` and `relay_without_messages_is_not_ready_while_a_checkpoint_write_hangs` fail without
the fix. On real processes, both relays became unready.
