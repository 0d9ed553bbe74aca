# Attacks of members, and what the fault workloads found

## Problem

An attack is useful only if it reaches the defense that it is meant to test, and only if a real attacker could make it.
The simulator holds the setup trapdoor, so it can prove false statements, and a relay that accepts one is not at fault.

## Which root an attacker may use

A slashed member that proved against the newest root would be accepted once its blocklist entry expired, although no real
prover can do that. Fetching a Merkle path for each source and epoch would be exact, but each fetch rehashes a bucket
(13 ms). A source instead takes its proxy's newest root and is then admitted. A relay that holds the checkpoint with the
slashing refuses the admission, so a root obtained this way contains the member.

## Reaching the defense

- `over_limit` first sent its 100 messages 5 ms apart. On world latencies none was accepted: the evidence from the 21st
  reached the proxy before the first receipt, and 98 got no answer. That showed nothing about the cap. It now waits for
  its first 20, which are all accepted, and sends the other 80 at once.
- A proxy closes a slashed member's connection and refuses its admission, so such a member never reaches a validator.
  `removed_member` also sends through an accomplice's connection, which works because a sealed message is not tied to
  an admission.
- `wrong_epoch` cannot call every other epoch invalid: validators accept an epoch from 5 s before it to 15 s after it,
  and a paused relay can hold a message until its epoch opens. Such messages count as valid and get a slot of their own.

## Findings

The six harsher workloads first ran at scale 0.0015 (9 relays) on a shared machine, and at scale 0.05 on four machines
each. In none was an accepted message lost or delivered twice. They found two faults in the simulator and one in the
client library.

- **Successors without the bulk load.** In `roster-churn.toml` a removal missed 30 s and a registration took 13.3 s.
  Two replicas had been replaced by relays without `bulk_load_file`, which could append the log but not apply it, so one
  more crash cost the registry its majority. The first guess was a log entry that needed a snapshot behind it; the file is
  simply part of a test replica's configuration. With it the same run had no violation. What remains: the leader makes a
  new replica a voter once it has the log, without asking whether it has applied it.
- **A probe under a rate limit.** At scale 0.05 registrations seemed to take 3.9 s at the median to reach every relay in
  `crashes.toml`, while new members had their first message accepted after 1.7 s. The probe was one member, which a proxy
  admits every 5 s after a burst of 30, and checkpoints came every second. The histories show roots accepted at exactly
  that period. The small runs had too few checkpoints to use up the burst. Each probe now has a new secret.
- **A registration behind one attempt.** With the probe fixed, `partition.toml` at scale 0.05 still had one of 236
  registrations take 10.8 s from the heal. The registry was cutting checkpoints a second after it. Of the phones that had
  waited through the partition, all but two were answered within 7 s, and those two after 10.0 and 11.3 s. The client made
  one attempt at a time, with a timeout that had by then grown to 10 s, so one lost attempt would explain both; the history
  does not record attempts. The client now starts another attempt every 2.5 s and keeps the earlier ones. Registrations
  also take 3.5 to 5.5 s for about 10 s after the heal, while the backlog of messages drains; without that load
  (`flapping.toml` at 30 messages/s, 270 registrations) the slowest took 3.1 s.
