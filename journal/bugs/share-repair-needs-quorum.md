# The last two voters of a share got no repair

**Found by** a model-run test of [share repair](wipes-lose-shares.md). Three of five voters left while the holders of an offender's second share were cut off.
The other two were wiped in turn, and the offender kept its stake. A reading also found that a peer with an unreadable log answered as if it were empty.

**Cause.** A repair needed a reachable vote quorum and two sources for each record, but a handover leaves only two voters. Pages could not report a read error.

**Fix.** A validator asks whichever peers it reaches. Without a quorum of full answers, it also stores what one peer alone reports, and the epoch stays pending.
It tries again, with a backoff, while a reachable peer has not answered in full. A peer marks its pages as incomplete after a read error, or before its own repair of that epoch.

**Cost.** While a cell has no quorum, a liar can add [made-up records](share-repair-drops-records.md) at each start. A silent peer then delays each epoch by 10 s.

**Tests.** `share_outlasts_wipes_of_its_last_two_voters` and `share_repair_is_repeated_after_its_sources_were_unreadable_or_down` fail without the fix.
