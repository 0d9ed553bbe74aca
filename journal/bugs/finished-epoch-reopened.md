# A phone that had finished an epoch missed its reopening

Found by a model-run review of [the rollback notices](late-progress-mark.md), as their limit.

**Symptom.** A group's seven stores returned on disks that lacked an accepted message, and phones finished its epoch there. The eighth relay then
brought the progress marks, and the stores found the epoch lost. The phones reported no loss.

**Cause.** A cursor only grew, and the notices reached relays alone.

**Fix.** A proxy's `View` counts, for each epoch, the relays whose notices name it, from two on. An `Alert` announces a change. A phone stores
the counts with its cursors. When two proxies report a higher one, it makes the epoch a hole in all channels, and reads it after 5 to 30 s or with the next
catch-up request. The inbox's digests drop what it has already.

An earlier design on paper needed four notices and read an epoch again only once. That misses two rollbacks beside two wiped disks,
and notices from other groups can cause the second read before the one that reopens the epoch. It also gave an imported home its read messages again, because that has
no digests of them. Imported epochs are therefore never reopened. Nor are those that an earlier release has completed, which kept no record of imports.

A lying relay adds at most one to a count, and only in epochs that an honest relay has rolled back. A lying proxy adds nothing. Neither
the request for a view nor the choice of epochs depends on the phone's channels, and the reads are those of a phone that was offline in these epochs.

**Cost.** After late rollbacks of two relays anywhere, every phone downloads their common epochs again, at most once for each further relay.
Until those expire, a view has about 14 more bytes for each range, and a catch-up request waits up to 3 s for a second proxy's view.
An identity that is exported while a reopened epoch is incomplete repeats its messages in the new home, as for any incomplete epoch.

**Limits.** `known_issue_phone_that_has_finished_an_epoch_is_not_told_of_its_reopening` shows a reopening that no two proxies report. That takes
one late rollback beside three lost disks, or a proxy that hides the counts for as long as the phone keeps it. Signed notices in the view would let one proxy suffice, but
a liar could then choose which epoch one phone reads. `known_issue_imported_home_is_not_told_of_the_reopening_of_an_imported_epoch` shows the other limit.
`known_issue_upgraded_home_is_not_told_of_the_reopening_of_an_earlier_epoch` shows it for an epoch that 0.2.0 has read.
A view has the newest 128 ranges.

**Tests.** `phone_that_has_finished_an_epoch_reports_its_loss_after_a_reopening`, `reopening_delivers_the_message_that_the_stores_have_repaired` and
`epoch_is_read_again_only_if_two_proxies_count_more_rollbacks` fail if the phone ignores the counts. `reopening_repeats_no_message_in_an_imported_home` fails
without the exception for imports.

On eight real relays, a running `listen` and a later one both reported the message's epoch as lost and repeated nothing. With the previous programs neither reported it.
With only six stores rolled back and two down, the epoch never became complete, and the previous programs delivered the message too.
