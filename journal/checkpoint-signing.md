# Cutting and signing checkpoints

## Problem

A registration must be usable everywhere within 10 s, and the aim is 5 s even if the leader crashes. A slashing should
take 3 s. Replicas can be 310 ms apart, and a checkpoint needs a commit and then a majority's signatures.

## Shape

A checkpoint is a log entry that carries only a time. Each replica computes the root from its own state, so a signature
vouches for the state and not for the leader's word. Replicas send signatures to each other and each assembles its own
majority. Collecting them at the leader would add one more hop, and would lose them with the leader. That variant was not
built.

"Sign only a time near your own clock" has two traps, both found on paper:

- A checkpoint that is committed just before a power cut is old by the time anyone can sign it, and the chain would have a
  hole. A replica therefore signs everything up to the newest timely checkpoint, and the leader cuts a fresh one when the
  last has been unsigned for 5 s.
- Refusing to sign does not undo a commit. A leader whose clock is an hour fast would commit a time that nobody signs and
  that no later checkpoint may precede, which stops the registry for an hour. So the leader takes the median of the
  replicas' clocks from their heartbeats.

## The interval

The design began with 2 s between checkpoints. The first crash test had a single registration, killed the leader at 48
offsets, and gave at most 4.63 s. I took that for the worst case, and it was not: a lone request never loses the race
for the next checkpoint.

The second test registers 10 members a second and kills the leader at 40 offsets, 50 ms apart. It runs on virtual time
with 310 ms between every pair, which is worse than any real placement. These are the ranges, over the offsets, of the
slowest registration:

| Interval | New leader cuts every 200 ms for 2 s | Slowest registration |
|---|---|---|
| 2 s | No | 4.99 to 5.69 s |
| 2 s | Yes | 4.30 to 5.62 s |
| 1 s | No | 3.90 to 4.81 s |
| 1 s | Yes | 3.83 to 4.64 s |

My guess was that retried requests just miss the new leader's first checkpoint, hence the second column. That helped most
offsets but not the worst. The worst request is committed just after one checkpoint, waits a whole interval, and sees the
leader die as it cuts the next. Then come 1.1 to 1.3 s of silence, and a round trip each for the pre-vote, the vote, the
new term's first entry and the checkpoint, and one more to sign. Only the interval shortens that.

I kept both. In 240 more crashes the slowest registration was 4.67 s. Without a crash, at 50 registrations a second, the
median fell from 2.16 to 1.78 s and the maximum from 3.24 to 2.31 s. The slowest of 15 slashings took 1.87 s either way.

The cost is twice the checkpoints under constant churn. A relay keeps 24 h of them for admission proofs, which by
estimate grows from 17 to 35 MB.

## Not tried

Appends to a follower are sent one at a time, so under load an entry can wait for the previous round trip. Pipelining
them would save up to 310 ms per commit, but needs the follower to handle requests in order.
