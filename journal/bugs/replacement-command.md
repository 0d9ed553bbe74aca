# `replace-replica` failed on a repeat, cancelled by mistake, and could not cancel

Found by a model-run test of the pending replacement, in three forms.

| Command | Result | Cause |
|---|---|---|
| The advised repeat, once the successor had caught up | Exit 1 | It submitted the replacement again. |
| A redirect to a relay that is a replica | Exit 1, and the pending replacement was gone | It cancelled before anything checked the successor. |
| The reverse command, once the dead successor was pruned | Exit 1, and all roster commands stayed blocked | It looked the successor up in the directory. |

**Fix.** `plan_replacement` decides from the status and the directory before anything is submitted. A repeat of the last handover
waits for the voters. A successor that is a replica or has been removed is refused. If the directory lacks the pending successor,
the reverse command takes any unknown name for it, and errors name it by its id.

**Rejected.** Ending the replacement when the registry drops the successor changes how stored logs replay.

**Limit.** `network status` does not show a pending replacement; the next roster command names it.

**Tests.** `replacement_by_a_dead_relay_stays_pending_until_it_is_cancelled_or_redirected` now has the refused redirect and the
repeat, and failed at the redirect without the fix. The tests in `roster/replacement.rs` cover the pruned successor. On real
processes the three forms no longer show.
