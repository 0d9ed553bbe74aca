# A stopped replica answered for the registry

Found by two model-run tests of the operator's tools. With one replica's log unwritable, 0.2.0 showed no leader and 0 of 3 members
in 12 of 60 reports of `network status`, and that relay's `/ready` answered 200. Roster commands failed on a stale sequence number.

**Cause.** Every replica answered from its applied state, which is old after a disk error and empty after a restart. The relay passed
on the first answer. `/ready` did not look at the replica.

**Fix.** A replica names a leader only if it runs, is in the newest set and has applied its relay's checkpoint. The relay asks on until
one does, and otherwise returns the highest answer, because `force-recovery` needs one. `network status` shows no count from a replica
behind the chain. `/ready` fails while an error or a conflict has stopped the replica. A panic of its task ends the process.

**Rejected.** If a stale replica refused as soon as another claimed to run, one liar could hide the status from the operator.

**Cost.** Without a leader, a status takes up to five calls in a row.

**Tests.** `status_comes_from_a_replica_that_follows_a_leader_or_else_from_the_highest`, `replica_that_is_behind_its_relay_names_no_leader`
and `replica_has_failed_for_as_long_as_its_writes_do`, which fail without the fix. On real processes 60 of 60 reports were right, `/ready`
failed, and no roster command did.
