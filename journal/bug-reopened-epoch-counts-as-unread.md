# A reopened epoch counted as one that was never read

**Finder.** A model-run test of [the reopening of epochs](bug-finished-epoch-reopened.md), of which both symptoms are regressions.

**Symptoms.** After a late rollback of two relays, `send` reopened epochs and exited. An export then made the new home deliver their messages again.
A reopened epoch that expired before its second read was reported as expired unread.

**Cause.** Reopening only removed the epoch from the cursor, which is also what exports and expiry reports use.

**Fix.** Each channel keeps its reopened epochs in the cache entry `reopened_epochs_v1:ID`, saved with the cursor and deleted with the channel. Exports and expiry reports count them as read,
unless they were found lost.

**Cost.** One more statement for each saved cursor. A home that is exported before the second read does not make up for it, which is the known limit for epochs read before an import.

**Tests.** `export_of_a_reopened_epoch_repeats_no_message` and `reopened_epoch_does_not_count_as_expired_unread` fail without the fix.
