# With slow disks on all replicas, the registry elects no leader

Found by a model-run test of the registry's signing, on 0.2.0 too. When every replica's fsync took 700 ms, the
followers deposed a working leader, and no checkpoint followed until the fault ended. Nothing was lost.

**Cause, by reading.** The leader writes first, so it reports its stall before any follower has stalled. In the election, the
candidate and then each voter sync the vote, but a vote has a timeout of 1 s and a campaign one of 650 to 1,300 ms.

**A failed attempt.** A campaign's timeout grew with each leaderless term, up to six times. In simulated time, no leader followed a
crash in 60 of 60 runs with writes of 700 ms, as without the change. So the vote's own timeout is probably the limit. That one
cannot simply grow: a restarted replica's recovery waits for it, to outlast the votes of its former start.

**Fix.**
- A voter gets 8 s. A vote that takes over 1 s counts once a majority has confirmed its saved votes within 1 s, which needs no
  write. So the recovery's bound stays.
- Heartbeats carry the duration of the last write. A campaign gets four of the majority's writes more, and openraft's own timer is off
  during one.
- While the majority's writes take 500 ms, a leader is deposed only after 20 of them without a checkpoint. Without this, at
  1,400 ms, each new leader was deposed before its first checkpoint.
- A follower no longer waits for a leader whose heartbeat has a higher vote. One slow candidate's late vote unseated the new leader,
  and its followers noticed that 4 s later. With one slow disk and a crash, the longest gap fell from 30 s to 7 s in 16 runs.
- A follower syncs its own log before it deposes a leader that admits a stall. Without this the script on real relays had one election
  and a gap of 10.9 s. With it there was none, and 5.0 s.

**Cost.** An election on slow disks is slow. At round trips of 310 ms, in 16 simulated crashes each, the longest gap between checkpoints
was 13 to 15 s with writes of 700 ms, and 23 to 27 s with 1,400 ms. On such disks a lying leader can withhold checkpoints for up to 40 s, and chosen requests for
as long as the disks are slow. The timeouts stop growing at writes of 2 s, and nothing slower than 1.8 s was tried.

**Tests.** `leader_stays_if_every_disk_turns_slow_at_once`,
`leader_is_elected_while_every_write_takes_900_ms` and `leader_is_elected_while_writes_take_1500_ms_in_every_majority`
fail without the fix.

**Open.** An election on slow disks misses the 10 s of a saved registration:
`known_issue_saved_registration_is_signed_within_10_s_of_a_crash_while_writes_take_1800_ms`. A model measured what fewer sequential
writes could gain, by taking the delay off those writes. Each row adds to the one before, in 16 simulated crashes with writes of 1.8 s.

| Change | From the crash to the checkpoint |
|---|---|
| None | 17.8 to 20.2 s |
| A vote is not synced again when it is committed | 14.5 to 16.9 s |
| An append's timeout is three times as long | 13.9 to 16.2 s |
| The leader's appends overlap its followers' | 10.6 to 13.0 s |
| The candidate's vote overlaps its voters' | 8.8 to 11.2 s, and over 10 s in 14 runs |

None was kept. The rest would need a cut in the same append as the leader's first entry. The overlaps need a log that is ahead of its
disk, and the recovery relies on the opposite. A vote and an entry still follow each other, so writes of 5 s miss the deadline in any case.
