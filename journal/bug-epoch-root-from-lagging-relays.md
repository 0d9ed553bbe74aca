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

A proof that starts before the later view arrives still has the lagging root. The phone cannot tell that state from a partition, whose
side a root shows. A phone that has just come online can also get one newest root on both sides of an epoch's start. The audit
reports that as kept if an overload delays the second message by 30 s.

Both stay open, and no fix was tried. Each would have the sender wait for a later checkpoint: in the first case none comes during a
partition, and in the second an idle registry gives the same root again. The tests are
`known_issue_proof_before_the_next_view_uses_the_root_of_lagging_relays` and
`known_issue_arriving_phone_uses_one_root_on_both_sides_of_an_epoch_start`.
