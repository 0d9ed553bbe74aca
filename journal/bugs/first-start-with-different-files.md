# Replicas whose network files differed in an address forked at the first start

**Finder.** A model-run test of the operator's tools.

**Symptom.** With a corrected address on one replica, that one stopped for a conflict. With it on three, nothing was ever signed.
Equal files and a restart repaired neither.

**Cause.** The network id omits addresses, but each replica derived the first checkpoint from its own file, and saved it in a snapshot.

**Fix.** A recovery report has the hash of the file's directory. A replica with no state starts from its file only if a majority has
the same. The others wait for that majority's first snapshot. Without any majority, all wait and log the cause, and write nothing.

**Test.** `registry_starts_from_the_network_file_of_a_majority`, on real processes, fails without the fix.

**A partial restart.** A model-run test of the fix gave three replicas wrong ports. The other two reached everyone and started Raft. The three
restarted with a corrected file and were a second majority, whose log the two applied to the first file. A majority now waits while a replica without
state runs Raft on another file. Such a replica compares the files every 5 s, and returns to its recovery once a majority differs. The first attempt then
elected nobody: the three adopted the votes of the two, and Raft initializes no log that has a vote. Those votes are now dropped.
The first start can take 5 s longer. `running_replicas_follow_a_majority_that_restarts_with_a_corrected_file` covers it.

**A partial restart after the first election.** Another model-run test killed three replicas between the leader's blank entry and the first cut, and restarted them
with a corrected file. The blank entry counted as state, so the three did not wait, and the two that kept running applied their cut to the first file.
A majority now waits for every replica that runs on another file without a snapshot, and such a replica compares the files until it has applied a cut.
That covers a leader with an uncommitted cut, changes no format, and delays such a restart by about 5 s.
`replicas_have_one_first_checkpoint_if_two_keep_running_during_the_edit` fails without the fix.

**Still open.** A running replica that the three cannot reach when they start is not waited for. It forks if their entries reach it before its next comparison:
`known_issue_replica_that_runs_cut_off_during_the_edit_has_the_same_first_checkpoint`. The exact fix is the directory's hash in the first cut's entry.
That changes the log's format, and was not tried for lack of time.

**Replicas that have forked already** need the operator, who deletes their `registry-*` files. Both cases were forked under 0.2.0, upgraded and repaired on
real processes. With files split 3:2, the member and the message from before the upgrade were kept. With 2:2:1, no checkpoint had been signed, so there was nothing to lose.
`replica_with_another_first_checkpoint_rejoins_without_its_registry_files` covers the first case.

No automatic repair was built. A replica sees only that its relay's chain contradicts its state. It sees the same if it holds the last state of the true chain,
and its relay has copied a second registry's. Discarding the state would then destroy the backup that a restore needs.

**Replaced by a signed first directory.** `network create` now signs the first directory into the network file, and replicas start from that alone. The hash in
recovery reports, the periodic comparison, the dropped votes and the stored copy of the file are gone, and the open case above passes. The check of a log
against the published chain remains for logs of earlier releases that have no snapshot.

The plan was to sign the whole first checkpoint, as a restore does. That was not built. The directory is the only input that differed between files. A signed checkpoint
would also fix a time and a lease days before the first start, and a tree that a test network's bulk load contradicts. Nor would it remove `relay.first-start`,
since wiped replicas would still have the file. A first start that is killed before other relays have a checkpoint still needs `force-recovery`, because they
look like wiped relays; with the checkpoint in the file, the same would happen one height later.
