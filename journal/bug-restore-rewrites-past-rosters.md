# A restore from an old chain admitted its new replica in the past

**Found by** a model-run test of the operator's tools. After a restore from a chain that was over a lease old, 15 of 31 accepted
messages were unreadable.

**Cause.** The new replica entered the roster at that chain's lease end. Later checkpoints had leased those epochs without it, so the
stored certificates no longer matched. A roster command that preceded the restored registry's first cut had the same flaw.

**Fix.** A reachable relay with the later chain now [blocks such a restore](bug-restore-discards-later-chains.md). Besides, every change of
the roster in or after a restore is unscheduled until the first cut with the replicas' time, which starts it at its own lease end.

**Rejected.** The lease end by the operator's clock: a slow clock still changes the past, and a fast one keeps the replica out of the roster.

**Cost.** A new replica enters the roster a whole lease after the restored registry starts, not after the loss. If most of the roster
is lost, sends wait that long.

**Open.** A restore that takes effect from a chain without some admission, removal or cell layout still changes the rosters from
that change's first epoch on, and their messages are unreadable. The chain must be over a lease old, and all later ones unreachable or
discarded by option. The restore's inputs are then those of a network without that change, so it could only refuse to start, and a
network whose later chains are really lost would never return. Merging the rosters of a chain that returns afterwards was not tried.
`known_issue_restore_from_a_chain_without_an_admission_changes_its_rosters` shows it.

**Test.** `restore_from_an_old_chain_changes_no_roster_that_later_checkpoints_have_leased`. On eight real relays with
`--discard-later-checkpoints`, all 26 messages stayed readable.
