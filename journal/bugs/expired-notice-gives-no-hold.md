# A device that had missed a rotation's notice wrote to the removed member

**Found by** a model-run test of [the holds](late-sender-writes-to-removed-member.md), with an absence of eight days and with an identity code of that age. The case of outdated codes comes from its reading of the code.

**Cause.** Only a restored backup was held for notices that had expired. And a phone read its channels before writing only at its start, so the first of two rotation codes released the held
texts before the second notice was read.

**Fix.** One rule replaces the backup's special case: a channel is held once an epoch expires unread, counted from its join or the last `apply_rotation` or `release_channel`. That covers absences, backups,
identity codes and archived channels. The wait for the catch-up also applies to a new or rotated channel with unread epochs, and after an outage of over 90 s in a running process.

**Cost.** A member that returns after over seven days has to release each channel, or its first text waits for a day. So does a program that sends less often than that. A send right after a join or a late
rotation waits for one round of the catch-up.

**Rejected.** Repeating the notice each week: its sender can be absent too, and it would never end. Releasing a channel in which others still write: the removed member can write there.

**What remains.** An invite that is itself over seven days old counts as the user's confirmation, but [such a code](old-code-ends-hold.md) no longer does. A rebuild from the key file forgets how long the home was absent.

**Tests.** `identity_code_that_is_older_than_the_retention_holds_its_channels` and the three after it in `channel_holds`.
