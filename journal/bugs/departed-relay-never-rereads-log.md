# A departed relay never reread an unreadable log

Found by a model-run test of disk faults, on real processes.

**Symptom.** Three leavers had the only copies of a message, and a transient `EIO` on them. Their handovers were `done`, and the message was never delivered.

**Cause.** Only the plan for an incomplete group reread the backup, and a departed relay has no group to complete.
Its successors took its listing for everything that it had.

**Fix.** An epoch stays scheduled while it has a backup, which is removed only after its records are indexed. Until then each `GroupPage` has
`has_unread_backup`, and a store that cannot complete the group counts the departed relay as not merged. Its handover is then `missing`.

Counting the backup in the leaver's own backlog was dropped on paper: it would show `done` between the restoration and the successors' next
merge, and would block handovers that do not need the copy.

**Cost.** While the epoch is lost, a permanent error keeps the handover at `missing` until the operator deletes the file.

**Test.** `departed_relays_are_missing_until_their_unreadable_logs_are_restored_and_copied`.
