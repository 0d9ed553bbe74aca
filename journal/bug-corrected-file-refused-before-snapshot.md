# A replica that stopped before its first snapshot refused a corrected network file

Found by `relays_that_have_all_moved_link_through_the_corrected_network_file`, which failed one of three runs under load with `EditedGenesis`.

**Cause.** A relay is ready once it has the first checkpoint. Its replica applies that entry and saves a snapshot a little later, and until then replays its log from the
network file. An operator who stopped it in between and corrected an address had to run the original file again, whose addresses may no longer exist.

**Fix.** Each start before the first checkpoint stores the file as `registry-genesis-v1-0`. A replica with a checkpoint and no snapshot replays from that copy.
Before the first checkpoint an edit still replaces it, so that replicas with different files can agree.

**Cost.** One small file. A replica that an earlier version left without a snapshot has no copy, and still refuses an edited file.

**Test.** `replicas_that_stopped_before_their_first_snapshot_accept_a_corrected_network_file` failed without the fix. It deletes the snapshots instead of racing them.

**Still open.** A model-run test of this change killed five new replicas when exactly one had a snapshot, and then corrected an address. In 3 of 3 runs that replica
logged "the registry has two chains" and stayed `recovering`; wiping it repairs the network. 656b216 does the same. In real kills the snapshot precedes the stored chain, and none of
10 left the state that this fix handles. Judging by the code, `select_network_file` finds no checkpoint and overwrites the copy, so the other four skip the committed cut
and make another checkpoint 1. The fix, not yet attempted, is to keep and select the copy whenever the log holds a cut with its `genesis_digest`.
`known_issue_edited_network_file_is_selected_before_the_first_checkpoint_is_stored` shows the wrong selection.
