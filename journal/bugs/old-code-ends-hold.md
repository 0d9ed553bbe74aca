# An outdated code that was over seven days old released a held channel

**Found by** a model-run test of [the holds for expired notices](expired-notice-gives-no-hold.md). A member returned after eight days, applied the first of two rotation codes, and wrote to the member whom the second had removed.

**Cause.** `apply_rotation` counted as the user's word that the secret was current. The notice of its successor had expired, so no read could contradict that.

**Fix.** A new secret is watched from its own first epoch. The existing rule then holds the channel if one of those epochs has expired unread.

**Cost.** A phone cannot tell a current code of that age from an outdated one. After such a code the user also calls `release_channel`, or the texts wait for a day.

**Failed attempt.** The call first checked all channels against the stored verified time. A model-run reading showed that, after eight days offline, this moved their watched epochs back, and so held a channel despite a fresh code.

**Rejected.** Holding a channel that is joined with an old invite: most invites are older than a week, so nearly every new member would be held.

**Tests.** `outdated_code_that_is_older_than_the_retention_releases_no_text` and `recent_code_ends_the_hold_of_a_long_absence`.
