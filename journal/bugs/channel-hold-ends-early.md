# A channel's hold ended early, and blocked `push enable`

**Found by** two model-run tests of [the fix that introduced holds](late-sender-writes-to-removed-member.md). In each case but the last, the removed member read a text.

| Case | Cause | Fix |
|---|---|---|
| A day after a cancelled text, a receipt or a push record | Any waiting row started the day | Only a text that still waits counts |
| On an imported device, after a restore into the same home, or after a rebuild | The hold was in no identity code or key file | Both have it, and a restore merges it |
| On a phone without a link in its first 5 s | The wait for the notice timed out before the connection | Its timeout runs only while the phone is admitted |
| `channel rotate` without quota exited silently | It warned only after a flush, and not of the notice | It says that the change has not left |
| `push enable` never ended | The held channel counted as not yet told | It is not counted |

A notice that expires unread [has its own fix](expired-notice-gives-no-hold.md).

**Tests.** `only_a_text_that_still_waits_ends_a_hold`, `hold_outlasts_an_import_a_restore_and_a_rebuild`, `phone_that_starts_without_a_link_still_reads_its_channel_first`,
`held_channel_does_not_count_as_untold_of_the_push_address`.
