# A restart turned a `done` handover into `pending_shares`

Found by model-run tests of the operator's tools and of the core. A leaver restarted after other leavers had stopped, or while one other relay was down.
`--check` then failed for up to a day. If a new relay had taken the leaver's name, `--ignore NAME` selected that one.

**Cause.** A restart forgot four facts, and each now survives it:

| Fact | Record |
|---|---|
| Which peers have nothing more to hand off | `idle-peers-v1-0` |
| That the last shares of a closed epoch are certified or in the backlog | An empty page with a later time, at the end of the epoch's shares |
| That every peer has acknowledged a backlog | A departed relay deletes it at once, not after three epochs |
| Which peers lack a backlog that remains after the handover | A `HandoffProgress` at the end of the backlog. It counts only while no page follows it, and the number of shares matches. |

The second and fourth are written again every 30 s after a failure. A test with a full disk showed that the second had been lost for good.

`--ignore` takes ids, and refuses a name that a listed relay shares with a leaver at `pending_shares`.

**Cost.** One more synced write in each epoch with shares. One more for each backlog that an absent departed relay lacks. Earlier builds skip that record.

**Tests.** `leaver_stays_finished_after_a_restart_beside_stopped_leavers`, `leaver_stays_finished_after_a_restart_beside_an_absent_validator` and
`leaver_whose_name_is_reused_is_ignored_by_its_id`.
`restart_keeps_a_handover_whose_share_a_stopped_leaver_lacks` was an expected failure. `progress_that_a_full_disk_has_refused_is_stored_later` and
`share_after_the_stored_progress_is_owed_to_the_whole_cell` cover its record. On eight real relays, that restart gave `pending_shares` before the fix and `done` after it.

**Open: a leaver's own unreadable shares.** It stays at `pending_shares` until they expire or the operator deletes the file
(`known_issue_leaver_finishes_although_its_own_shares_are_unreadable`). No code was changed, because no rule can be right. The unreadable page can hold the only copy of an offender's share,
as in `last_shares_that_were_unreadable_at_a_start_are_handed_off_later`, and no peer knows of that share. Until a read succeeds, the leaver sees the same as with a certified share
and a permanent error. So any timeout reports a false `done` for an error that lasts longer, and the offender keeps its stake. The wait loses nothing.
