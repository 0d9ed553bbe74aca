# A suspension came late or cost a spare relay, and a pending change disabled the standbys

**Found by** the fault check and a model-run test of fleets.

| Symptom | Cause | Fix |
|---|---|---|
| A quiet registry suspended a relay after 359 s. | Absences waited for a checkpoint that something else made due. | A suspension, return or replacement on which a majority agrees makes one due. |
| Six relays stopped with two down, because a third that ran again was suspended. | Five relays need four votes, as six do. | Replicas name no lone silent relay among six. Among eight they wait for its handover. |
| After `add-replica` had timed out, no standby replaced a dead replica. | Only a standby's change could be cancelled. | If a majority finds that the successor has failed and blocks a standby, the leader commits a handover without signatures. Every release ends the change on that. |

None of these changes how a log replays, so they need no protocol version.

**Cost.** Among eight relays, a dead one keeps its seats for 55 more minutes. If it returns after that hour, its suspension still takes a spare for about a quarter of an hour, because a leased roster is final.

**Tests.** `quiet_registry_suspends_a_relay_without_waiting_for_the_next_epoch`, `lone_silent_relay_stays_in_a_roster_whose_quorum_would_not_shrink`,
`change_whose_successor_is_down_gives_way_to_a_standby_once_a_replica_fails`.
