# A message that was prepared just before an epoch's end waited for a reservation

**Found by** the traces of `p99_is_under_a_second_ten_seconds_after_a_loss_late_in_an_epoch`, which failed with 1,313 ms.

**Cause.** For 3 s, a message preferred any id of the ended epoch that had a proof. One whose proof was finished after the end has no placeholder.

**Fix.** If several relays are down and only the new epoch has an id with both a proof and a placeholder, the message takes that. A file's message keeps the epoch of its last part.
[The measurements](../recovery-work.md#reservations-at-the-end-of-an-epoch) include a second change.

At other times the message keeps the ended epoch's id, which saves one of the new epoch's quota.

**Test:** `message_takes_the_new_epochs_placeholder_while_several_relays_are_down`.
