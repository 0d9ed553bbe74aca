# An aborted start with a fast clock made an intact store declare a rollback

**Found by** a model-run test of [rollback notices](late-progress-mark.md). Four of five relays started once with clocks an hour ahead, and were stopped
before they had the network time. Two starts later, `network status` showed lost epochs.

**Cause.** A store sorted its earlier starts by their epochs, which the aborted start had never corrected. It then compared the marks of a later start with that one's older disk.

**Fix.** Starts keep the order of their file. Those that only a backup has are positioned by their newest index, which no unchecked clock affects. It costs nothing.

**Test.** `aborted_start_with_a_fast_clock_makes_no_later_restart_count_as_a_loss` fails without the fix. The case passes on real relays.
