# A damaged share file blocked another relay's handover

Found by a model-run test of the fixes up to 595bf85. After one flipped bit, a leaver stayed at `pending_shares`.

**Cause.** Since f085a6c, `match_stored_shares` reported any damage as an incomplete handoff, and nothing repairs the file.

**Fix.** Only unreadable bytes make a match incomplete. The receiver then keeps the shares and forwards them, so they no longer depend on the sender.
The sender repeats them while it runs, but its handover waits for only 60 s. That also bounds the delay that a lying receiver can cause.

**Cost.** A receiver keeps at most 2,048 shares at once for one sender, and two more per second. Others are lost if the leaver stops before the error ends.

**Tests.** `leaver_finishes_although_a_receiver_has_damaged_shares` and `share_outlives_its_sender_while_the_receivers_cannot_read_theirs`.
