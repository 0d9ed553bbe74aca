# A catch-up was `Confirmed` for an epoch that was lost or uncertain

**Found by** model-run tests of the known bugs and of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| A phone that had finished an epoch missed a loss by one late rollback and three wipes | Phones read again only if two relays' notices name the epoch | A store that finds a noticed epoch unrecoverable, or gains messages in one that was complete, signs a notice that names no start |
| An imported or upgraded home never read an earlier epoch again | It cannot recognize the messages that another home has read | It reads the epoch for its state. It delivers none of those messages, and reports the epoch as unknown if there are any. |
| Right after a restore, the result was `Confirmed` until the uncertain epoch froze | Only frozen epochs were marked | A request marks the open ones too |

The first fix also reaches phones of 0.4.0. Such notices have their own limit of eight, so that they cannot displace a store's real ones. A liar cannot cause one, since it takes an actual loss.

**Cost.** All phones read a lost epoch once more. After late rollbacks of any two relays, an imported home reports their imported epochs with messages as unknown, even if nothing was lost.
Digests in the export would avoid that, but grow it by 16 bytes for each read message. A proxy can still hide the counts from its phones.

**Tests.** `every_proxy_reports_an_epoch_that_one_late_rollback_has_left_*`, `imported_home_is_told_of_the_loss_of_an_imported_epoch`,
`imported_home_reports_a_reopened_epoch_with_messages_as_unknown` and `open_epoch_that_a_restore_has_left_uncertain_is_reported_as_unknown_at_once`.
