# `--check` permitted wipes that made epochs count as lost

Found by a model-run test of the operator's tools. Six of seven relays restarted together, and three were then wiped, each after `--check` had passed.
When the seventh returned on a new disk, two epochs were lost for the whole retention. No message was missing.

**Cause.** The epochs of the restart need all seven stores, so they stayed incomplete. A wiped store stayed `Lost` until the epoch was complete, although it
had copied everything. [An earlier fix](check-after-outage.md) hid such epochs from the check, also on that store.

**Fix.** A store that has merged five surviving members of seven has every accepted message, even if one lies. It then counts as a restarted store.
One that stays `Lost`, as after two wipes at once, shows the epoch under REPAIR.

**Cost.** In that last case, `--check` fails until the absent relay returns or is dropped.

**Tests.** `wipes_one_at_a_time_beside_an_absent_store_lose_no_epoch` and `stores_that_were_wiped_together_beside_an_absent_store_have_an_epoch_to_repair`.
