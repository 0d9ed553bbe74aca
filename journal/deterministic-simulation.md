# Deterministic simulation

## Problem

Runs on real processes take minutes and cannot be replayed, and the schedules that break a quorum protocol are rare.

## Options

| Option | Verdict |
|---|---|
| The tokio runtime under turmoil | Would cover the runtime and Raft too, but worker threads, TLS randomness and openraft's own election timers are not seeded. Not built. |
| The state machines on one event queue | **Chosen.** About 0.9 s of CPU for a seed of 2 to 6 simulated minutes. |

Proofs are hashes of their public inputs, because pairings would take most of the time; signatures, HPKE, Poseidon,
SQLite and the segment format are real. The registry is a model with one state, so Raft is not covered here; it has its
own seeded tests in `selkie-registry`.

The event queue is now [the shared harness](harness.md). A relay used to be flushed after every event, and never at its own
timeout, so the simulation saw neither bursts nor the real timing of batches. A seed draws the same faults as before, but other
delays. The quick seeds passed unchanged.

Random faults almost never make a validator vote, lose its disk and vote again within one epoch. So every seed with a
liar also stages that: it collects votes for one signal, crashes one or two of the voters, and asks them and half of the
rest for another signal. The oracle does not wait for a delivery. It keeps every vote that was ever sent, adds the
liar's, and fails if two certificates could be assembled.

## Does it notice?

The first 400 seeds all passed, which said as much about the oracle as about the system. `scripts/check-mutations.sh`
removes one mechanism at a time:

| Removed | Seeds of 100 that fail |
|---|---|
| The vote quorum (3 of 8) | 73 |
| The fsync of an append | 100 |
| The slashed-nullifier check | 10 |
| The inbox's deduplication | 4 |
| The merge of peers' records after a restart | 1 |
| Crash vectors in certificates | 7 |
| The handoff of uncertified shares | 2 |

The script first replaced source text and built once for each mutation, and failed unnoticed when one of those lines changed. Each
mechanism now has a named fail point, which moves with the code. One build serves all eight, and the search stops at the first seed
that fails with the mutation and passes without: at most seed 58.

## What it found

Of seeds 0 to 1,999, 19 failed, all for one reason: a relay that starts while its disk fails every fsync exits, because
it cannot make the records that it finds durable. Such a relay could neither vote nor store, and its service manager
starts it again, so the expectation was wrong. The simulation now allows that one error during that one fault, and starts
the relay when the fault ends.

Seeds 0 to 9,999 then ran on commit `9e9c376`: 9,998 passed. Seeds 8125 and 9653 found a real loss of durability. A
store's fsync fails, and it is killed before its next append would have truncated the tail. The new process reads the
records from the page cache, its own fsync succeeds because the pages are marked clean, and it signs a receipt for a
message that is not on its disk. Every later append would have been lost behind the hole too. A failed append now
truncates at once, and a new process rewrites the tail of a segment before it syncs it. The simulated disk had to learn
that bytes written over themselves stay durable.

It missed three bugs in the client that a lying proxy could trigger (`fault-check.md`), because its liar lies only as a
validator, coordinator and store.
