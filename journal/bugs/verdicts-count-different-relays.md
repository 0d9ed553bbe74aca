# The operator's verdicts counted different relays

**Found by** model-run tests of a fleet, of the known bugs, and of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| `--check` passed with two custodians down, if one was suspended | It skipped every relay outside the current roster, and a suspended relay reported no backlog | An absent relay counts in each of its duties, and a custodian's backlog counts |
| `--stoppable` named five of nine running relays that only the operator could not dial | One failed query exempted a relay from all limits | The exemption needs answers from most of the roster, none of which reaches the relay |
| A leaver without store seats was `done` an hour before it left its cell | Only groups of stores were examined | It is `pending` while it has any duty. Groups that it holds as a suspended relay's successor count too. |
| `--check` passed while one provider had a write quorum, or without any roster | Neither was examined | Both fail it. `--allow-domain-quorum` accepts the first. |
| A dead standby kept `SelkieNoStandby` silent | The count used only the directory | Only standbys that answer count |
| The upgrade loop never ended beside a removed relay of the same name | Labels matched removed relays, and ids were printed as names | A label stands for its relays that are not removed, and is printed as given |
| A suspended leaver's messages were copied an hour late | Its departure changes no roster, and only rosters were hashed | The hash includes the leavers |
| `network status` gave up after 16 relays of an old network file | It shared the limit of callers that retry | `connect_any` tries all |

`duties.rs` now lists the cells, groups and custodian sets once, and `Check::get_condition` says what a relay contributes. The check, the rounds, the margins and the handovers use those.

**Cost.** If no relay answers, the commands take 0.8 s for each silent relay of the network file. A roster that is all in one undeclared domain, as a devnet is, still passes the check.
A write still counts any four receipts: requiring two providers would stop a group whose other providers are down, and was not tried.

**Tests.** `check/tests/faults.rs`, with 150 random rosters and faults, `leaver_without_store_seats_is_pending_until_it_has_left_its_cell`, `standby_that_is_down_covers_no_replica`,
`removal_of_a_suspended_relay_beside_another_departure_changes_the_hash` and `connection_attempts_leave_a_large_region_that_is_down`.
