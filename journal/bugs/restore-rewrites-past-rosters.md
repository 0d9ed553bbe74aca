# A restore from an old chain admitted its new replica in the past

**Found by** a model-run test of the operator's tools. After a restore from a chain that was over a lease old, 15 of 31 accepted
messages were unreadable.

**Cause.** The new replica entered the roster at that chain's lease end. Later checkpoints had leased those epochs without it, so the
stored certificates no longer matched. A roster command that preceded the restored registry's first cut had the same flaw.

**Fix.** A reachable relay with the later chain now [blocks such a restore](restore-discards-later-chains.md). Besides, every change of
the roster in or after a restore is unscheduled until the first cut with the replicas' time, which starts it at its own lease end.

**Rejected.** The lease end by the operator's clock: a slow clock still changes the past, and a fast one keeps the replica out of the roster.

**Cost.** A new replica enters the roster a whole lease after the restored registry starts, not after the loss. If most of the roster
is lost, sends wait that long.

**Open.** A restore that takes effect from a chain without some admission, removal or cell layout still changes the rosters from
that change's first epoch on, and their messages are unreadable. The chain must be over a lease old, and all later ones unreachable or
discarded by option. The restore's inputs are then those of a network without that change, so it could only refuse to start, and a
network whose later chains are really lost would never return.
`known_issue_restore_from_a_chain_without_an_admission_changes_its_rosters` shows it.

**Test.** `restore_from_an_old_chain_changes_no_roster_that_later_checkpoints_have_leased`. On eight real relays with
`--discard-later-checkpoints`, all 26 messages stayed readable.

## Readers got no report of those messages

**Found by** a model-run test on nine real relays. After a restore from a chain without an admission, `listen` printed none of three later messages,
exited with 0, and `status` counted no lost epoch.

**Cause.** An index keeps its coverage by ring position. Under the other roster a store looked in another group, and called that complete.

**Fix.** After a restore, a store that reads an epoch for a phone or fanout verifies the first message of its log under the current roster. If that fails, it reports the
epoch as unrecoverable and leaves out the invalid messages, for which a phone would discard the answer. It stores nothing, so it also covers earlier restores.

**Cost.** One read and one certificate check for each nonempty epoch of a request, for the epochs up to a day after the restore's time.

**Tests.** `epoch_is_lost_while_a_restore_has_changed_its_roster`. An earlier form of it failed without the fix.
On nine real relays with one channel, `listen` now printed the lost period. `status` still counted none afterwards.

**Second fix.** A store without a message of the epoch noticed nothing, and two such stores completed it for a phone. Each store of a restored network now checks the first message of
each log, and sends the failed epochs to its peers. A store also reports an epoch as lost once two other members of the group have named it for the same directory, so one liar changes nothing.
While missing reports could make up those two, it calls the epoch incomplete, for at most 60 s. Nothing is stored.

**Its cost.** A new store message, which earlier builds ignore. Until the restore's epochs expire, each start and each new directory takes one read and one certificate check for each nonempty epoch.
If two of a group are down then, the store completes none of those epochs for 60 s. A network that has never been restored pays nothing.

**Its tests.** `store_without_a_message_reports_an_epoch_whose_roster_has_changed` was an expected failure. `epoch_is_lost_only_after_the_reports_of_two_members`,
`store_is_complete_after_a_timeout_if_two_reports_are_missing`.
On nine real relays, `status` now counted the lost epoch in both runs. A run without the admission read all messages and counted none.

**Open.** If fewer than two holders in the new group are reachable, its other stores still complete the epoch after the timeout. One holder cannot be told from a liar.
`known_issue_store_that_reaches_one_holder_completes_an_epoch_whose_roster_has_changed` shows that.
A second restore that brings the roster back ends the report, but a store can still omit the message, probably because it has indexed the epoch under the other ring:
`known_issue_message_is_readable_once_a_second_restore_brings_its_roster_back`. `network status` shows no loss, and at most an epoch to repair. A revoked chain that runs for over a day after the restore's time is not covered.

**Merging the rosters** was designed and not built. The messages therefore stay unreadable.

| Step | Obstacle |
|---|---|
| The registry adopts the rosters of a chain that returns | Only revoked keys vouch for them. A thief could replace past rosters with its own relays, so it needs a new operator command. |
| The directory states them | Both chains can certify in the epochs around the restore, and a directory has one roster for each. Nor can it express a relay that left and came back. |
| The stores serve them | They have indexed those epochs under the other ring, and phones have finished with them. |

## The repair of such an epoch does not end

**Found by** a model-run test on eight real relays. After the restore, up to six stores kept `REPAIR 1`, and no option made `network status --check` pass.

**Cause, by reading.** Stores still serve the invalid messages to their peers, whose merge then fails. The epoch becomes neither complete nor unrecoverable.

**Open.** No fix was tried, for lack of time. The reconciler could mark a group unrecoverable once its roster counts as changed.
`known_issue_wiped_store_ends_its_repair_of_an_epoch_whose_roster_has_changed` shows it.

## Replaced by uncertain periods

The stores' evidence could not be made complete: it needed two reachable holders, and vanished when a second restore brought the roster back. The restore itself knows which
epochs can be affected. It now records, in the directory, the period from its chain's lease end to the restored registry's first checkpoint. A store filters that period's
messages by their certificates, reports it as unrecoverable instead of complete, and ends a failing repair in the same state. The scan, its store message and its timeout are gone.
The three open cases above are now reported, and their tests pass.

| Question | Rejected | Chosen |
|---|---|---|
| Which restores record a period? | Only those with `--allow-unconfirmed-chain`. A relay that confirms a chain can itself be behind, and the lost replicas never answer. | All. A restore within the lease records nothing. A later one can report a loss where nothing was sent. |
| When does a store report it? | At once. A reader would stop before the repair has brought messages that are valid, as all are if no roster changed. | Where it would otherwise be complete or stuck. |
| How does a restore from the original chain learn of an earlier restore's period? | From the relays, which may all be stopped. | From `first_uncertain_epoch` in the network file that the earlier restore wrote. With an older file it stays unreported. |

**Cost.** Each read of an uncertain epoch verifies its messages again. Restores by release 0.3.0 have no period, and lose the former report.
