# A handover waits for another relay that is absent

Found by a model-run test of the operator's tools. One of nine relays stopped in their first epoch, and another left.
The handover stayed `pending` and `--check` failed, although every relay showed REPAIR 0. No message was lost.

**Cause.** An epoch in which its stores started is complete only once all its custodians are merged. `report_custody` stops
at the first incomplete epoch. Only the statistics leave out those that wait for one absent relay.

**Rejected fix.** The report could skip those epochs too, but `done` would then be unsafe. If three leavers stop and the absent
relay is dropped later, three of seven members remain, and the epoch counts as lost. It completes if the leavers still run.
`epoch_that_waits_for_an_absent_store_completes_at_its_drop_only_with_the_leavers` shows both.

**Open.** A store would have to record durably which members it has merged. That was not tried.
See `known_issue_handover_ends_while_another_store_is_absent`.
