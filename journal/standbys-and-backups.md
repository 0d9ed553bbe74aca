# Standby replicas and automatic backups

## Problem

Three dead replicas stop messages an hour later, and only the operator could replace one. A restore needs a backup from the last
70,000 changes, which is 23 minutes at 50 changes per second, and taking one meant stopping a replica.

## Standbys

The operator signs a list, which the directory publishes. Each replica names a pair in its findings: a failed replica, and the best running standby.
If a majority names the same pair, the state machine starts the replacement that `replace-replica` would. So the handover's quorums
are all that prevents a fork, and nothing new has to.

| Option | Verdict |
|---|---|
| Replace a replica when its relay is suspended | No new finding, but two dead replicas among nine relays look like a partition, and would wait a day. A failed disk would go unnoticed. |
| The state machine chooses the standby | It cannot know which one runs, and its rule could never change. |
| Standbys as permanent Raft learners | They would also be live backups. But learners count in the floors of time and height, and in the checks against a lying leader. |
| A replaced replica joins the list | The list would never run out, but the directory allows 300 handovers, two for each replacement among six. A flapping pair would use them up. |
| A cancelled standby moves to the list's end | With one standby, the replacement would start again within a second and block the operator's commands. It leaves the list instead. |

A replica fails after five minutes without a heartbeat, or an hour without running. Only time in which the observer sees a running majority
counts, so an outage of the registry evicts nobody.

On twelve real relays, a killed and wiped replica had been replaced 363 s later, of which up to 60 s is the wait for an idle network's next checkpoint.

## Backups

A snapshot alone is no backup: among 2 million members there is one for every 91,000 entries, and an idle network takes a week for the next.
So the backup is the snapshot's blocks and the applied log. Every 30 s the replica appends to that log. With a new snapshot, or each hour, it checks
each block, copies the missing ones, replaces the log and deletes the rest.

It takes no lock of the replica, so a slow or full disk only makes the backup old. A replica that is not current leaves it alone, so
wiped replicas do not overwrite it. We did not send backups to other hosts: each of six replicas has one, and `backup_directory` can be any mount.

With the `data/` of all six replicas deleted, `network restore` on one `data-backup/` restored both members, of which one had registered a second before.
