# Five replicas on empty or old disks started a second registry

Found by model-run tests of the registry and of the operator's tools. The second registry answered registrations, and once its
height was greater, every relay overwrote the real chain, which a restore needs. `--check` passed.

**Cause.** Five empty disks counted as a first start at any age of the network, and five old ones as a power cut. Replicas and
relays compared chains by height alone.

**Fix.**
- Only a relay with `relay.first-start` starts an empty registry. `relay init` writes that file, and the first checkpoint deletes
  it. A record of an earlier start would be lost with the disk, and a file in `data/` would vanish under a mounted volume.
- A registry without a running majority resumes only when half of the other relays have confirmed a height that it has.
  `force-recovery` waives the silent ones, but not two that are ahead.
- Relays exchange signed heads. Two checkpoints conflict if a hash differs, or if the higher one is not the later one, which shows
  a rollback at any distance. A relay that has seen a conflict logs and reports it, takes no snapshot but a restore's, gives none
  to the other side, and stops its replica. A replica also stops if its own checkpoints contradict its relay's.
- `--check` fails on a conflict, and on a registry that has missed an epoch's checkpoint by 20 s.

**Rejected.** Waiting for the other relays only until a timeout leaves the fork to any longer pause. Refusing every snapshot after a
conflict failed a test in which the snapshot's checkpoint directly follows the head, which proves that it is on the same chain.

**Cost.** When fewer than three replicas have kept running, the registry needs [half of the other relays](fork-guard-below-half.md), or
`force-recovery`; with any of them silent it resumes 3 s after the start at the earliest. A conflict, also one that a lying leader
has caused, stops the registry until the operator acts. A link and a catch-up request each carry one signed checkpoint more.

**Limits.** If half of the other relays are rolled back too, the rollback is found only when another returns. A relay that
is more than a day behind a fork cannot compare hashes with it. Five first-start files from a copy do start a second chain if the
other relays stay silent for 3 s; it stops when one answers.

**Tests.** `replica/tests/forks.rs`, `chain/tests/conflicts.rs`, and `tests/cli/forks.rs` on real processes. Those of a fork
fail without the checks. `false_orders_of_a_leader_change_nothing_and_do_not_stop_the_chain` restarts four replicas that are cut off
from all other relays, and now forces their recovery.

On eight real relays, five replicas on empty or old disks refused registrations through a pause of the other three; on old disks
0.2.0 answered them. With first-start files put back, the second chain stopped at height 10, the others kept theirs at height 6
for the five minutes observed, `--check` named the conflict, and a restore ended it.
