# A phone kept a lagging relay's root for a whole epoch

**Found by** one of three runs of `workloads/starved-botnet.toml` on 0.2.0, which failed `no_personal_root`. A reading of the code gave
a cause, which a scripted test reproduced. Whether it was that run's cause is unknown.

**Cause.** A relay without a checkpoint after an epoch's root answers with its head and no successor. If the proxy lagged as far, the
phone accepted that root, and used it alone for the epoch.

**Fix.** Such a root is provisional. A sender polls the view until that is past the root's time, and fetches the root again if the
tree has changed.

**Cost.** On a nearly idle registry, a sender fetches about one more view per epoch, and one more root if the tree changes. Cut off from
the registry, it fetches a view every 2 s while it has a pending message.

**Test:** `epoch_root_from_lagging_relays_is_replaced_once_they_have_caught_up`.

## Two remaining cases

Both stayed open at first, on the wrong guess that the sender would have to wait for a later checkpoint.

**A proof that started before the next view had the lagging root.** Every connected relay has an epoch's root by the epoch's start. So a
provisional root is now used only with a view from that epoch, at most 3 s old. That needs no checkpoint, and works in a partition. Relays
that still lag then are cut off, and a root shows the side of a partition, as the privacy page says. On a nearly idle registry, a proof
can start one round trip later. Test: `first_proof_of_an_epoch_does_not_use_the_root_of_lagging_relays`.

**A phone that had just come online used one newest root on both sides of an epoch's start.** If the newest checkpoint is from the
previous epoch's last 10 s, it now takes the epoch's root, as settled phones do. The rule ignores what the phone has sent, so it
reveals nothing of that. It costs one more tree request. A member who registered in those 10 s is in no other root, and keeps the newest.
Tests: `arriving_phone_uses_different_roots_on_both_sides_of_an_epoch_start` and
`member_that_the_epoch_root_lacks_sends_although_the_next_checkpoint_is_late`. Neither case ran on real processes.

## A member that the epoch root lacks

A member who got its leaf in an epoch's last 10 s still used the newest root before and after the next epoch's start, until a later checkpoint
came. After the start only such members use that root, so it linked their messages.

**Fix.** Before a proof uses such a root, the home stores its checkpoint's time. In the next epoch it then waits for a later checkpoint. If the
registry is idle, that has the same root, but every arriving phone uses it too. Not sending in those 10 s would need no state, but would delay
the first message of one new member in six.

**Cost.** Such a message waits for the epoch's first checkpoint, and up to 1 s for the next view. If the registry stops or becomes unreachable
before that checkpoint, the member sends nothing for the whole epoch (58 s on nine real relays), until all phones use that root.

**Test.** `member_that_the_epoch_root_lacks_takes_no_root_into_the_next_epoch` failed without the fix. The known issue's test expected a
second root while the registry stayed cut off, so this one ends the cut or waits an epoch. The case did not run on real processes.

`known_issue_new_member_waits_an_epoch_while_the_registry_is_down` shows the cost. The member is in only one signed root, so any message of that epoch would
be linked to its earlier one.
