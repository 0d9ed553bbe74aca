# Five to seven replicas

## Problem

With five replicas, two majorities of three can share only a lying leader. It gave each pair of followers its own log, added its
signature to both checkpoints, and had two valid chains. Comparing checkpoints before signing stops that only while the followers
hear each other. `registry-lying-replica.md` called the rest unavoidable, but its argument covers only five.

## The arithmetic

A signing quorum `q` of `n` must survive two crashes, `q <= n - 2`, and two of them must share an honest replica, `2q - n >= 2`.

| n | Raft majority | Shared by two majorities | Signing quorum | Shared by two quorums | Crashes survived |
|---|---|---|---|---|---|
| 5 | 3 | 1 | 3 | 1 | 2 |
| 6 | 4 | 2 | 4 | 2 | 2 |
| 7 | 4 | 1 | 5 | 3 | 2 |

The plan said "from six on", which is wrong for majorities: seven is as weak as five. Seven therefore signs with five, and survives no
more crashes than six. Its Raft would still commit with four, and would pile up checkpoints that nobody can complete. So the leader takes
its time from a signing quorum's clocks, creates no checkpoint without one, and replicas refuse phones with `NO_QUORUM`.

Handovers and member certificates take the signing quorum too. Observations, recoveries and the discard guard keep the majority, because
they ask what Raft has committed. A recovery needs `n - majority + 1` answers: three of five or six, four of seven.

`leader_signs_one_chain_with_followers_that_cannot_hear_each_other` runs the attack on six splits of five, six and seven replicas, and
expects two chains exactly with five.

## Two holes that the arithmetic leaves

**A replacement among six.** The sets before and after it have seven relays between them, and two quorums of four share one. A leader
could keep the handover from one side.

| Option | Verdict |
|---|---|
| The checkpoint with the handover needs both sets' quorums | Changes verification in every relay and phone, and a later checkpoint of the same chain would need the same rule. |
| The successor signs only after that checkpoint is complete | Two crashes among the five that stay would then stop the registry. |
| Pass through seven | Chosen. Quorums of four of six and five of seven share two. It costs a second handover, and no new format. |

**A restart.** The argument assumes that an honest replica signs one chain. A restarted one did not: see `registry-openraft.md`.

A replica that loses its disk forgets its signatures, and is then a second faulty one. Asking four of the five others in a recovery
would usually find the first chain, but a holder can be cut off right after its answer, and six replicas with two down could then not
restart a third. That case is a stated limit.

## Defaults

A devnet has six replicas. A workload without `registry_replicas` keeps five, so that its results stay comparable, and so do the test
networks, whose ids are in stored fixtures. An even split of six leaves neither side a registry.

A member certificate carries every handover, and one among seven takes about 590 bytes instead of 380. So the limit of 300 changes is now
also one of 115,000 bytes, which five replicas never reach first.

## Runs

- A devnet that release 0.3.0 had created was upgraded and grown to six. With two replicas killed, a registration took 2 s.
- `selkie-sim` on nine real relays with six replicas, two of them killed for 25 s: 30 registrations, the slowest 1.8 s, and no broken promise. Debug builds on three cores.
- The random fault test passed 160 seeds on five replicas, and 80 each on six and seven.
