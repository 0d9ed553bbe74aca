# A store did not notice a rollback, and damage took intact records with it

Found by model-run reviews of the store and the file format, and reproduced in tests.

**Rollback.** Peers showed a relay only that it had started since its disk was copied. A copy from the same incarnation looked like
downtime. With four stores rolled back, the group called an epoch complete without a message that only those four had held.

A store now signs each epoch that it has indexed, and sends that mark to its peers, which return it on each new link. A mark
from an earlier start for an epoch that the disk lacks shows the loss, and the epoch is then reported as lost. Raising the incarnation
number in each epoch was dropped on paper, because votes name that number. The marks cost one frame of about 90 bytes per peer and epoch.
`rollback_within_an_incarnation_leaves_the_epoch_incomplete` fails without them.

**Still open.** If every relay is rolled back or restarted at once, nothing remembers a mark, and the disks are those of an
outage. No rule in the relays can tell the two apart (`known_issue_rollback_of_every_relay_at_once_is_not_detected`). A copy from after
the store's last freeze is not noticed either (`known_issue_rollback_to_a_copy_from_after_the_last_freeze_is_not_detected`).
Either needs more than the two lost disks that a message is promised to survive.

**Damage.** The search after a damaged length skipped records over 256 KiB, and a lost first sector lost the salt, and so the file. Long
records are now found from their end, and the salt is recovered from the end marker. `long_records_after_a_damaged_length_are_kept` and
`lost_header_costs_only_the_records_beside_it` failed without that. A file that has lost both ends is still lost, and fetched again.
