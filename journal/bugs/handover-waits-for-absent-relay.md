# A handover waited for another relay that was absent

Found by a model-run test of the operator's tools. One of nine relays stopped in their first epoch, and another left.
The handover stayed `pending` and `--check` failed, although every relay showed REPAIR 0. No message was lost.

**Cause.** An epoch in which its stores started is complete only once all its custodians are merged. `report_custody` stops
at the first incomplete epoch. Only the statistics leave out those that wait for one absent relay.

**Rejected fix.** Merely skipping those epochs made `done` unsafe. If three leavers stopped and the absent relay was dropped later,
three of seven members remained, and the epoch counted as lost.

**Fix.** A store that has merged a surviving member of every write quorum records that in `merged-v1-EPOCH`, and only then skips the epoch in its report.
The epoch stays incomplete until the absent relay is merged or dropped, and the record then stands for the leavers. It is removed with the index if the log is damaged.

**Cost.** One small file for each such epoch of a group with a leaver.

**Tests.** `handover_ends_while_another_store_is_absent` and `epoch_that_waits_for_an_absent_store_completes_at_its_drop_without_the_leavers`.
