# A restore undid a withdrawal that had just been answered

Found by a model-run test of the operator's tools. If all replicas lost their disks 0.1 s after `withdraw` had succeeded, the
member was active after the restore. At 2 s the withdrawal held.

**Cause.** `leaving` was answered at the commit, up to a second before the checkpoint that relays keep for a restore.

**Fix.** The replica answers once that checkpoint is signed, as it does for registrations and takeovers. Slashings need no such
wait, because relays submit their evidence again after a restore.

**Limit.** The checkpoint leaves for the relays together with the answer, which does not wait for their disks.

**Cost.** `withdraw` takes up to a second longer.

**Test.** `withdrawal_is_answered_only_once_a_signed_checkpoint_has_it`.
