# Relays that left together took accepted messages with them

Found by a model-run test of the stores. A network moved to five new hosts as documented, and the old relays stopped at the
printed time. 5 of 5 accepted messages were lost, and `--check` passed. Nine adjacent volunteers that left lost 3 and 7 of 18.

**Cause.** A successor began to copy at the `end_epoch`, which was also the time at which the leaver was told to stop. The leaver's
last epoch freezes 30 s after that.

**Fix.** A successor copies from the publication of the departure. Each store reports up to which epoch it is complete for its present
and future groups. `network status` shows a leaver's handover as `done` once four relays that stay hold each of its groups, and
`--check` fails while a departed relay's handover is pending. The registry staggers no departures: any delay is too short for some
amount of data, and the report is a fact about the successors.

A relay whose lease had ended could learn of a second departure for the same epoch only afterwards, and would then have started no merge.
That was found by reading, and is fixed too.

**Cost.** A leaver runs for longer: in two runs on real processes, its handover was done 32 s after the `end_epoch`. Successors hold
the data up to a lease earlier, and each published departure makes every store read its index headers once more.

**Tests.** `successors_copy_the_frozen_epochs_before_the_departure` fails if successors wait for the departure.
`second_departure_of_a_past_epoch_changes_the_hash`, `successors_report_the_last_epoch_only_once_they_hold_it` and
`handover_needs_the_last_epoch_on_four_relays_that_stay` cover the rest. On real processes, both first cases lose nothing, and
neither do five leavers that are killed as soon as they are `done`, with messages in their last epoch.
