# An offender kept its stake if its voters were wiped one at a time

**Found by** a model-run reading of [the handover of shares](offender-escapes-after-handover.md), and shown in a test. The holder of the second share was cut off meanwhile.

**Cause.** A wiped validator merged only the open epochs, so each wipe took one copy of a certified share for good.

**Fix.** After a detected loss of its disk, a validator fetches the shares of each retained epoch of which a validator is unreachable, newest first. It stores those that two peers
report, so a liar takes no disk space, and waits 1 s for the last peer. A marker file makes a restart repeat the repair.

**Cost.** By calculation, up to 15 GB of downloads for a day at the peak. A silent peer slows a day's repair to 24 minutes. It waits while the cell has no quorum,
and `network status` does not show it.

**Tests.** `share_outlasts_wipes_of_its_voters_one_at_a_time` was an expected failure. `peer_that_makes_up_shares_and_never_finishes_affects_no_repair` covers a liar.
On 13 real relays with six wipes, the offender stayed active without the fix, and was slashed 3 s after the heal with it.
