# A leaver with a full disk stayed `pending_shares` without any share

Found by a model-run test of the core, on nine real relays. `--check` kept failing after a relay with a full or read-only disk was removed.

**Cause.** `network status` takes a departed relay's repair backlog for pending shares. That also counted each epoch whose index the disk refused.

**Fix.** A departed relay's backlog counts only its shares. The relays that stay report whether they need its messages. The shares count as pending
until the validator has read them, so a disk that keeps it from starting does not give `done`.

**Cost.** A departed relay's `selkie_repair_backlog_epochs` is 0 or 1.

**Test.** `leaver_with_a_full_disk_and_no_share_has_no_backlog` failed without the fix.
