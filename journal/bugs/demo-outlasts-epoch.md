# `selkie demo` failed with `bad_epoch` on a loaded machine

**Found by** one failure of `demo_passes_and_leaves_no_file`, at a load average of about 150 on 32 cores.

**Cause.** The spammer chose an epoch with at least 10 s left, and then proved and sent 21 messages in turn, which took longer.

**Fix.** It makes all proofs first, and repeats them for the next epoch if under 5 s remain for sending.

**Test:** the same one, which does not force the slow case.
