# A restart turned a `done` handover into `pending_shares`

Found by model-run tests of the operator's tools and of the core. A leaver restarted after other leavers had stopped, or while one other relay was down.
`--check` then failed for up to a day. If a new relay had taken the leaver's name, `--ignore NAME` selected that one.

**Cause.** A restart forgot three facts, and each now survives it:

| Fact | Record |
|---|---|
| Which peers have nothing more to hand off | `idle-peers-v1-0` |
| That the last shares of a closed epoch are certified or in the backlog | An empty page with a later time, at the end of the epoch's shares |
| That every peer has acknowledged a backlog | A departed relay deletes it at once, not after three epochs |

`--ignore` takes ids, and refuses a name that a listed relay shares with a leaver at `pending_shares`.

**Cost.** One more synced write in each epoch with shares. A backlog that an absent departed relay lacks stays on disk, and a restart hands it to the whole cell again.
That leaver then waits for an absent relay that stays.

**Tests.** `leaver_stays_finished_after_a_restart_beside_stopped_leavers`, `leaver_stays_finished_after_a_restart_beside_an_absent_validator` and
`leaver_whose_name_is_reused_is_ignored_by_its_id`.
`known_issue_restart_reverts_a_handover_whose_share_a_stopped_leaver_lacks` shows the case that stays open.
