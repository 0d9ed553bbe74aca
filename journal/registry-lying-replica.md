# One lying replica against Raft

## Problem

openraft believes every replica. One follower sent `InstallSnapshot` with an edited state, and three honest replicas signed a
root without an honest member and with an unstaked one. Five tests of the other messages then all failed too: a follower
appended as the leader, ended the leader's lease, exhausted the terms, and fed a recovering replica a forged entry under a
genuine log id, and a leader made itself the only voter.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Which snapshot is genuine? | One that matches a signed checkpoint: the checkpoint covers neither spent vouchers nor bans nor pending changes. | One that two replicas hold. That needs equal snapshots at equal indices; see `registry-snapshots.md`. |
| Who is the leader? | A certificate of signed votes: a lagging follower does not know the voters of that election, so it needs a peer's word anyway. | Votes in heartbeats, and an extra heartbeat after a vote, which arrives before the winner's first append. The failover tests keep their 5 s. A follower must hear one replica besides the leader. |
| An answer with a higher vote | Ignore it: an honest loser of an election could never rejoin. | Obey it twice, then once in 30 s, and always if the majority needs that replica. |
| How high may a term be? | Own term plus a step: the liar raises one replica until the others refuse it. | The second highest term of the others, plus 2^20. |
| Which entries may a recovery copy? | Entries signed by their leader: a new log format, and released logs have no signatures. | Those of a confirmed leader, or that a second replica has. |

The last rule alone breaks a guarantee. After two wipes a committed entry can be on one follower only, and that looks exactly
like a lie. The recovering replica therefore does not copy it, but refuses for 10 s to vote for a shorter log, which lets the
holder win. Without the timeout one false claim would block all elections after a power cut. If the relays hold a checkpoint
that needs the entry, there is no timeout.

## What remains

A liar can claim a long log and win an election. openraft then truncated even applied entries for it. A follower now refuses an
append that contradicts an entry that it has applied, or that two replicas' heartbeats name as applied. A published checkpoint has
two honest signers, so that covers every follower that hears them.

A leader can still send different new entries to two pairs of followers, and sign both checkpoints. Two majorities of three share
only the liar, so preventing that takes four signatures, with which two crashes would stop the registry. Not built. If only one
replica has a usable snapshot, the others wait for the operator, where they used to copy it.

The random fault test passed 200 seeds, and `selkie-dst --replicas` 300.

Six or seven replicas now prevent the two chains, and still survive two crashes: see `registry-replica-count.md`.
