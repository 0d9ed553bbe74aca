# A reopened epoch counted as one that was never read

**Finder.** A model-run test of [the reopening of epochs](finished-epoch-reopened.md), of which both symptoms are regressions.

**Symptoms.** After a late rollback of two relays, `send` reopened epochs and exited. An export then made the new home deliver their messages again.
A reopened epoch that expired before its second read was reported as expired unread.

**Cause.** Reopening only removed the epoch from the cursor, which is also what exports and expiry reports use.

**Fix.** Each channel keeps its reopened epochs in the cache entry `reopened_epochs_v1:ID`, saved with the cursor and deleted with the channel. Exports and expiry reports count them as read,
unless they were found lost.

**Cost.** One more statement for each saved cursor. A home that is exported before the second read does not make up for it, which is the known limit for epochs read before an import.

**Tests.** `export_of_a_reopened_epoch_repeats_no_message` and `reopened_epoch_does_not_count_as_expired_unread` fail without the fix.

**Its own regression.** A model-run test of this fix rolled seven relays back, and stopped listeners before their second read. After an export or the epoch's expiry, none was told of the lost message.
From four rollbacks on, which can lose an accepted message, a reopened epoch therefore counts as unread again. `expiry_of_an_epoch_that_a_write_quorum_has_rolled_back_is_reported` fails without that.

**Open.** Each side of that threshold keeps one fault: `known_issue_expiry_of_an_epoch_with_three_rollbacks_is_not_reported` and
`known_issue_export_of_an_epoch_that_a_write_quorum_has_rolled_back_repeats_its_messages`. The second needs the messages' digests in the identity code, which was not tried.
From four rollbacks on, the report of an expiry returns although nothing may be lost. One run in two on real processes showed it. The phone cannot tell the two cases apart without the second read.
