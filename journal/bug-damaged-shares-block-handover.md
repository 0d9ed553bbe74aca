# A damaged share file blocks another relay's handover

Found by a model-run test of the fixes up to 595bf85. It is still open, and no fix was tried.
After one flipped bit, a leaver stayed at `pending_shares`.

**Cause.** Since f085a6c, `match_stored_shares` reports any damage as an incomplete handoff, and nothing repairs the file. That commit stays,
because the missed slashing that it fixed was worse.

**To try.** Repeat a handoff only for unreadable bytes, and only for a limited time. The test uses a permanently bad sector.

**Test.** `known_issue_leaver_finishes_although_a_receiver_has_damaged_shares`.
