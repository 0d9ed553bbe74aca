# A lying leader forked the chain once a follower crashed after signing

Found by a reading of the code, and reproduced in simulated time. The leader gets one checkpoint signed by two followers. One of
them crashes, and the other pair then hears a single objection, which may be a lie, and signs another.

**Fix.** An objection carries each replica's highest signature on the objector's chain. A valid signature on another checkpoint counts
as its signer's objection, whether or not that replica is still heard. A lying follower can show only its own. A replica no longer
signs over 64 heights past its first unsigned one, because the others would not keep that signature.

**Cost.** Up to five checkpoints in the answer of a replica that lags or objects. They are verified only if they conflict.

**Limits.** The objections are in memory. If the first signature reaches no other follower, or both signers crash before the other pair
asks, this is [the case of followers that cannot hear each other](equivocating-leader.md).

**Test.** `leader_cannot_get_a_second_checkpoint_signed_after_a_signer_of_the_first_has_crashed` fails without the fix. No real
process can be made to lie like this.
