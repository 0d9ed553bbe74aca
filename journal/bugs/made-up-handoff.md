# A made-up share kept the real one from outliving its validator

Found by a reading of [the keepers' code](handed-off-share-forgotten.md), and reproduced in a test. On the small side of a
partition, a liar handed off an invented share of the offender's nullifier. The validator with the real share then lost its disk,
and the offender was not slashed after the heal.

**Cause.** A keeper took only shares of nullifiers that were new to it. That rule ended the circulation, because a kept share looked
like the keeper's own. For the same reason, invented shares that a keeper passed on used up its quota at the other keepers.

**Fix.** Kept shares have their own segment, and their pages say `is_forwarded`. Nobody keeps a forwarded share. A keeper takes
each peer's own share, whatever others have sent for the nullifier. Keeping every unknown share was rejected on paper: two invented
ones would circulate, and would still use up honest quotas.

**Cost.** A share that four validators hand off can be kept four times. A keeper's copy is not kept again, so a share
survives its origin and one or two keepers.

**Test.** `made_up_handoffs_keep_no_share_from_outliving_its_validator` failed without the fix.
