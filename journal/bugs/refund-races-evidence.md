# After a long outage, a refund could precede the evidence

A lead from reading `plan_slashing`, confirmed on the state machine and not run on real processes. If the registry was down until
an offender's unbonding period had passed, its first checkpoint made the stake refundable while relays still held the evidence.

**Cause.** The unbonding period ran on while the registry could take no evidence.

**Fix.** A checkpoint that follows the previous one by over three minutes postpones all pending refunds until an hour after it.
Only checkpoints of version 2 do, so stored logs replay unchanged.

**Cost.** After an outage, a refund can come up to an hour later than the member was told.

**Test.** `evidence_that_waited_through_an_outage_precedes_the_refund`.
