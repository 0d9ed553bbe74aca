# A replica that stopped before its first snapshot refused a corrected network file

Found by `relays_that_have_all_moved_link_through_the_corrected_network_file`, which failed one of three runs under load with `EditedGenesis`.

**Cause.** A relay is ready once it has the first checkpoint. Its replica applies that entry and saves a snapshot a little later, and until then replays its log from the
network file. An operator who stopped it in between and corrected an address had to run the original file again, whose addresses may no longer exist.

**Fix.** Each start before the first checkpoint stores the file as `registry-genesis-v1-0`. A replica with a checkpoint and no snapshot replays from that copy.
Before the first checkpoint an edit still replaces it, so that replicas with different files can agree.

**Cost.** One small file. A replica that an earlier version left without a snapshot has no copy, and still refuses an edited file.

**Test.** `replicas_that_stopped_before_their_first_snapshot_accept_a_corrected_network_file` failed without the fix. It deletes the snapshots instead of racing them.
