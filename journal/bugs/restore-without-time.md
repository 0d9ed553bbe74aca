# A restored network without its roster's majority had no network time

Found by a model-run test of the operator's tools. Three of five relays were lost, and after the documented restore nobody could
register.

**Cause.** The procedure restarts the survivors, which then need a majority of the roster for the time. The new replicas are
still `joining`, and did not count.

**Fix.** Until the restored replicas have signed a checkpoint and entered the roster, a majority of them stands in for a roster
whose majority does not answer.

**Cost.** In that period three agreeing clocks set the time. They are the clocks that bound a checkpoint's time anyway.

**Rerun.** The finder's script passes with two steps that the procedure has gained since: `--allow-unconfirmed-chain`, because no relay runs, and `force-recovery`,
because the three lost replicas cannot confirm the height. Without the second, the registry stays `recovering`.

**Test.** `majority_of_restored_replicas_sets_the_time_until_they_are_all_in_the_roster`.
