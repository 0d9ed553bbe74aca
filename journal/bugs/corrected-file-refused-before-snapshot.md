# A replica that stopped before its first snapshot refused a corrected network file

Found by `relays_that_have_all_moved_link_through_the_corrected_network_file`, which failed one of three runs under load with `EditedGenesis`.

**Cause.** A relay is ready once it has the first checkpoint. Its replica applies that entry and saves a snapshot a little later, and until then replays its log from the
network file. An operator who stopped it in between and corrected an address had to run the original file again, whose addresses may no longer exist.

**Fix.** Each start before the first checkpoint stores the file as `registry-genesis-v1-0`. A replica with a checkpoint and no snapshot replays from that copy.
Until the log has a cut an edit still replaces it, so that replicas with different files can agree.

**Cost.** One small file. A replica that an earlier version left without a snapshot has no copy, and still refuses an edited file.

**Test.** `replicas_that_stopped_before_their_first_snapshot_accept_a_corrected_network_file` failed without the fix. It deletes the snapshots instead of racing them.

## An edit after a kill during the first checkpoint forked a replica

**Found by** a model-run test of this change. It killed five new replicas when exactly one had a snapshot, and then corrected an address. In 3 of 3 runs that replica
logged "the registry has two chains" and stayed `recovering`.

**Cause.** The snapshot precedes the stored chain. `select_network_file` found no checkpoint and overwrote the copy, so the other four applied the committed cut to the edited file.

**Fix.** A replica whose log has a cut keeps its copy. That alone would fork the replicas that lack the cut, or the two that have an uncommitted one. So a replica without a
snapshot now needs a majority with its file even if it has log entries, unless no answer differs or the recovery is forced. Otherwise it waits for that majority's snapshot.
A replica reports the directory of its first checkpoint while it retains that, since its file can have been edited after its snapshot.

The new test also showed that such a kill needed `force-recovery` without any edit if the network had other relays: the log was at height 1, and relays at height 0 counted
as wiped. They now count for a replica of the first set that started with its first-start file and whose relay has no second checkpoint.
If three replicas' relays had stored the first checkpoint and the other relays had not, it can still need `force-recovery`:
`known_issue_first_start_resumes_if_only_the_replicas_have_stored_the_first_checkpoint`. The replicas cannot tell that from their own rollback to height 1 with all other relays wiped.
On eight real relays, with the three others reset to their first start, it did in all three runs in which the replicas started 4 s earlier. It did not in two runs in which they started no earlier.

**Cost.** A correction after the first cut does not reach the first checkpoint, and needs `roster admit` like any later one.

**Tests.** `file_of_a_committed_cut_is_selected_before_the_first_checkpoint_is_stored` was the expected failure.
`replicas_have_one_first_checkpoint_wherever_a_kill_precedes_the_edit` kills at six points after the election, with none, two or three followers cut off. Both failed without the fix.
On eight real relays that were killed at the first snapshot, 18 of 18 runs registered a member without a fork.
