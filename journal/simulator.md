# Load generator and checker

## Problem

One tool had to run a small workload on a laptop and the peak on hundreds of machines, with real relay processes, without
root, and without a fault switch in the production relay. Its verdict had to come from clients and disks.

## No control channel

The plan (keys, regions, channels, arrivals, senders, random targets) is a pure function of the workload and the start
time. The start time enters because quotas reset with the epoch, and the peak uses the quota exactly: 60,000 phones times
20 messages is 20,000 messages/s. About 1% of the arrivals at scale 0.05 find no sender (1,715 of 180,081), in the last
second of each full epoch.

Two targets depend on the running network. `registry_leader` is asked through the public status request on every machine.
`busiest:N` is measured in a run on one machine, and estimated from the schedule in a split one.

## History size

The peak has 3.6 million sends, 19 million deliveries and 25 million stored copies. By estimate, self-contained sorted
columns would cost about 43 bits for a send and 16 for a delivery, or 57 MB before the disks; that form was not built.
Instead a file stores only the delay of each entry that the plan predicts, in the plan's order, and everything else in
full. The checker does not depend on this: it sees the decoded history.

| `peak.toml --scale 0.05` on four machines | Entries | Bytes | Bits each |
|---|---|---|---|
| Phones' machine | 179,000 sends, 946,000 deliveries | 1,336,679 | 9.5 |
| Relays' machines | 1,256,000 copies | 466,941 | 3.0 |

Merging and checking them took 0.9 s. A copy costs more bits on a larger network, where a relay holds a smaller part of the
messages. Zstandard was the first choice, but Cargo allows one crate per native library, and the benchmark's zerokit
already links an old one; the files use XZ.

## Latency without root

Each end of a link delays what it reads, in the task that reads anyway. A task that forwards delayed writes would add a
wake-up and a copy to every frame in the process whose CPU time is being measured. Phones do pay for such a task, because
a relay wraps only its links to other relays. A partition holds bytes and the close instead of dropping them, since a TCP
stream cannot lose bytes in its middle.

## Measuring when a root is accepted

The first probe polled a relay's checkpoint, then asked for admission under the new root, and took the time of the answer.
With relays at 90% of their core it reported a median of 2.5 s and a maximum of 7.4 s from the request to register. A relay
checks the root when the proof arrives, but verifies admissions at a low priority, so this included a queue that messages
do not pass through, and the probe did not poll while it waited. It now polls on one connection, proves on another, and
takes the time at which it sent a proof that was then accepted.

## A shared machine measures nothing

The first runs of the peak at scale 0.05 were made beside compilers, at a load average of 180 on 32 cores, and accepted
under 200 messages/s. Raising the priority changed nothing, because the kernel shared the CPU by session. Lock contention
in the generator was a wrong guess: its threads had waited ten times longer in the run queue than they had run. On 16
reserved cores the same build accepted about 600/s, and on four machines with 8 cores each all 1,000/s. The report
therefore states the generator's lag and CPU time.

## Tightening the checker

| Where it was softer than the promise | Change | Outcome |
|---|---|---|
| P1's time ended when the probe started its admission | It ends at the verdict. Up to 12 roots are probed at once, so that one root's wait is not added to the next. | `registration_visible_ms` now includes the relay's admission queue. |
| A delivery missing after the drain could be late or lost | Each subscriber's cursor is recorded at the end. A message before it is lost. | Both remain violations. A deadline for deliveries was not added, because P4 has none. |
| The liar forged only votes and receipts | It also lies as a proxy, as a coordinator, in listings and in merges. | 1,500 seeds of the deterministic simulation, which shares the liar, passed unchanged. |

`registration_kept` once failed wrongly, for 1,090 of 3,354 members on a busy machine: it downloaded a bucket for each
member, and ran out of its 10 s. It now downloads each bucket once, and judges the same leaves.

## A checkpoint that no probe can see

`flapping.toml` at `--scale 0.0225` reported an offender as never slashed, twice in two runs. It offends 1.1 s before the registry loses its
majority. In the second run the probes had seen heights 111 and 114, and a relay's disk held one slashing at height 112. That checkpoint was
cut as the partition began, and signed after the heal together with the next, so it never was any relay's newest for a poll.

The same gap would have hidden the slashing of an honest member. The run now ends by reading the checkpoints on every disk, and dates one
that no probe saw by the next that a probe did see, which cannot be too early. The next run had no violation.

## Verdicts that were the generator's

All runs below used `6a3a3ed`, on a machine of 32 cores whose load average was 30 to 115.

**Late registrations in `partition.toml` at 0.05.** They had been taken for a regression of the registry. With a tenth of the
traffic, the generator held 17,700 descriptors before the partition, and its limit of 20,000 from second 60 to 110. A phone
closes its cut connections and dials others, but the simulated link keeps each socket until the heal. The client takes
`EMFILE` for an unreachable relay.

| Option | Verdict |
|---|---|
| Close the socket with the phone's end | Dropped. The relay would learn of the close through the partition, and never get the stale requests at the heal. |
| Count half as many descriptors again, so that the run splits itself | Chosen. At most half of the connections cross one cut. |
| Exit with status 2 at the first `EMFILE` or `ENFILE` of a dial | Chosen too, for whatever the estimate misses. |

**Every registration lost after a short drain.** It did not occur in an idle split run, nor with relays that accepted half of
their load. With the phones' process on one core it did, for 12 of 12: the final reads of leaves began 10 s before the end, beside the
phones' backlog, and allowed 1 s for a connection. They now begin when the phones have stopped, hedge their connection, and are admitted.

**One violation in one of 13 fault-free runs.** Its text was not kept, so the cause is an inference.

| Guess | Result |
|---|---|
| A false alarm of the privacy audit at some phase of the epoch | None in 9 runs of the workload and 9 smaller ones |
| The top of the hour, when admissions expire | None in two of those, with a shifted clock |
| A rare race at a return or a registration | None in 648 returns and 909 registrations of one run |
| A stall of the host | Two of the 9 runs had violations, both with a generator lag of over 3 s |

Each phone of `peak.toml` uses its whole quota, so after a stall of a second or two a message can wait for the next epoch: 35 s in
one run without violations. One run had exactly one violation of `delivered_to_all`, a delivery that was still awaited while acceptances
went on up to the end of the drain. That was the checker's fault: it counted an acceptance of the last millisecond, and
not the delivery in transit. Deliveries are now observed 3 s longer than acceptances. A stall can also make one registration late,
which stays a violation.
