# Recovering a registry replica

## Problem

Raft assumes that a disk never forgets. A volunteer's disk is wiped or restored from a backup, and the replica cannot tell.
If it acknowledged an entry that only two others hold, it can then form a majority with the two that lack it.

## Options

| Option | Verdict |
|---|---|
| openraft's `allow_log_reversion` alone | It only stops the leader from treating a shorter log as a bug. Its documentation says that it adds no safety. |
| Rejoin under a new node id after each start | Needs a running majority to change the membership, so it cannot get out of a power cut. Not built. |
| Run Raft, but hold back votes and acknowledgements until caught up | The leader sends entries only in step with acknowledgements, and after a power cut there is no leader. Not built. |
| Copy the best log from the peers before Raft starts | Chosen. It needs no hook in openraft, and works the same with or without a leader. |

## What the quorum rule missed

The starting rule was "the highest term and log among three recovered replicas". Working through messages from before the
restart, on paper, gave two schedules that it allows:

- The replica acknowledges an entry to the leader and loses its disk. It recovers from the three other followers, which do
  not have the entry yet. One of them then receives it, and the leader commits on the old acknowledgement with two copies.
  So the three must include the replica that their highest vote names.
- The replica votes for a candidate and loses its disk. It recovers from three that have not heard of the election, and
  acknowledges an entry of the old leader. The candidate then wins with the old vote. So a vote counts only within 1 s of
  its request, and the rule applies only to questions asked at least 1 s after the start. This assumes clocks that run at
  about the same rate, not clocks that agree.

The weaker rule for three non-empty disks would bring the first schedule back after its 3 s, so it applies only when fewer
than three of the peers are running. Three running peers elect a leader without this replica.

The check against the newest published checkpoint was meant for the weaker rule only. It now applies to all of them, and
to a forced recovery, because five rolled-back disks satisfy "all four others" and would fork the chain.

## A failed write is not a restart

openraft stops on any storage error. The log store changes memory only after the fsync, so memory is still exactly what
was acknowledged, and Raft starts again from it without a recovery. Snapshots are saved outside openraft's builder for the
same reason: a disk with room for the log but not for a snapshot would otherwise stop the replica again and again.

## Evidence

The random fault test (kills, wipes, rollbacks, full disks and partitions, two replicas at a time) passed 400 seeds.
With recovery removed, four directed tests fail, but the random test's default 8 seeds still pass. It seldom builds an
entry that exactly three replicas hold, so the directed schedules are what guards this rule.
