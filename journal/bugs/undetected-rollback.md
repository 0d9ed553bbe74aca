# A store did not notice a rollback, and damage took intact records with it

Found by model-run reviews of the store and the file format, and reproduced in tests.

**Rollback.** Peers showed a relay only that it had started since its disk was copied. A copy from the same incarnation looked like
downtime. With four stores rolled back, the group called an epoch complete without a message that only those four had held.

A store now signs each epoch that it has indexed, and sends that mark to its peers, which return it on each new link. A mark
from an earlier start for an epoch that the disk lacks shows the loss, and the epoch is then reported as lost. Raising the incarnation
number in each epoch was dropped on paper, because votes name that number. The marks cost one frame of about 90 bytes per peer and epoch.
`rollback_within_an_incarnation_leaves_the_epoch_incomplete` fails without them.

**Recent writes and restarted peers.** A mark also names [the last record](lost-log-tail.md), but reached peers only with their next poll, and only their memory.
After each batch it now goes at once to one neighbor outside the message's group, and peers store their marks in `progress-marks-v1`.
That costs a signature and a frame for each batch, and at most one small rewrite per second. Sending it to a relay that is no neighbor was dropped on paper,
because a proxy would learn which stores its phones write to. `rollback_of_the_last_two_seconds_is_detected` and `rollback_is_detected_after_all_peers_have_restarted` fail without this.

**What no relay can detect.** Take two runs. In one, a store writes a message and is rolled back. In the other, it stops at the time of the copy, and the message is never sent.
If every relay that has heard of the write is down or rolled back too, all running relays have the same disks, memory and clocks in both, and so give the same answer.

- With every relay rolled back, they would have to report each outage as a loss (`known_limit_rollback_of_every_relay_at_once_is_not_detected`).
- After a write in a partition whose other stores are down, a rollback looks like a restart (`known_limit_rollback_of_a_write_in_a_partition_is_detected_without_its_side`).
  Counting a restarted store as lost while three of its group are down would pass that test and gain nothing, because a catch-up needs five answers anyway.
  The wrong answer takes two signers that are rolled back and two that are down. To exclude it, two plain restarts with two stores down would have to block
  `wait_until_caught_up` until one returns. The message arrives then, and [the epoch is reopened](late-progress-mark.md) if it rested on those logs.

Both take faults on four of a group's stores.

**Unrelated rollbacks.** A view counted the rollbacks of all relays, and from four on a phone discarded its earlier read of every channel. An epoch that then expired
was reported as unread, although no group had more than three faults. A range now names up to 64 relays, and the phone compares them with each tag's stores.
`expiry_is_reported_only_if_the_four_rollbacks_are_among_the_stores_of_the_channel` shows both cases.

**Final completeness was not built.** In that design a restarted store's log counts only once a majority of the roster has returned its marks, and notices, sources and
reopened epochs go, about 460 lines. But a mark reaches only one neighbor at once, so a majority can lack it. A rollback whose witness returns later would then never be
reported, which `late_marks.rs` requires, and a side of a partition without a majority could confirm no epoch after a restart. It would trade detected losses for silent ones.

**Damage.** The search after a damaged length skipped records over 256 KiB, and a lost first sector lost the salt, and so the file. Long
records are now found from their end, and the salt is recovered from the end marker. `long_records_after_a_damaged_length_are_kept` and
`lost_header_costs_only_the_records_beside_it` failed without that. A file that has lost both ends is still lost, and fetched again.
