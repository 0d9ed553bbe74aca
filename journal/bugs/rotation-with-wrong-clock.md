# A rotation on a phone with a wrong clock dropped texts, or stopped the channel

**Found by** a model-run record of clients with stepped clocks. After a step back, the rotation started at the phone's last contact, and every member that applied it deleted the
unread texts since then. After a step ahead it started a day later, and all of the member's devices held the channel's texts until then.

**Cause.** `rotate_channel` took its epoch from the stored offset and the local clock, and checked it against the same estimate.

**Fix.** The estimate must lie between 5 s before and 180 s after the verified time, which no clock and no single relay can move. Otherwise the call fails with the retryable
`UnconfirmedTime`, and the client connects. `selkie channel rotate` catches up first.

**Cost.** A phone that has been offline for over three minutes cannot rotate until it connects.

**Rejected.** Dating the rotation again at the next connection: the code has been handed out by then. Dropping a rotation that is far ahead: other devices merge it back, and queued
texts would reach the removed member.

**What remains.** A clock that stops while the phone is off, and a rotation within three minutes by that clock, still start early. The members then repeat what they have sent since, and only
the removed member's unread texts of that time are dropped.

**Tests.** `rotation_needs_a_clock_that_agrees_with_a_recent_contact`, `idle_phone_that_is_online_can_rotate_at_any_time`.
