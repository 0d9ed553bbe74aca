# An independent fault check

## Problem

The simulators and their checkers were written together with the relays, so they can share the relays' blind spots. This
check shares no code with them. It is a throwaway recorder and checker outside the repository, and a reading of the
safety-critical code.

## Method

Twelve `selkie relay` processes and 36 phone processes ran on loopback with real proofs, in the dev profile, on a shared
32-vCPU AMD EPYC machine. Beside the phones, members joined, withdrew, reused ids, replayed messages and sent invalid
proofs. Every send, answer and delivery was recorded, and the relays' disks were read after each complete stop.

| Second | Fault |
|---|---|
| 8 | `kill -9` of the registry leader, for 6 s |
| 20 | The leader and another relay paused for 12 s |
| 38 | The leader and another relay wiped |
| 50 | The leader, another replica and a third relay killed, for 8 s |
| 64 to 79 | Eight relays killed and restarted in turn |
| 95 to 113 | One half runs alone, then only the other. Offenders show one share to each |
| 148 | The leader and another relay rolled back to copies from second 62 |
| 160 | Every relay killed and restarted |
| 2 to 170 | A phone killed and restarted every 2 s |

## Results

The table is the second run, at `29a094a`: 1,974 accepted messages and 3,658 accepted replays, with no violation. The
checker found each of 15 faults planted in that record.

| Promise | Cases | Worst |
|---|---|---|
| Every relay has a new member's checkpoint within 10 s of the answer | 1,236 | 1.1 s |
| A relay admits the new member's proof within 10 s | 129 | 3.9 s |
| No registration is lost, and no honest member is slashed | 91 | |
| One checkpoint per height | 131 | |
| At most 20 messages per member and epoch | 226 | 20, in 36 cases |
| At most one of two messages under one id | 44 | |
| Every relay blocks an offender within 30 s; of these, after a heal | 504; 72 | 10.2 s; 2.2 s |
| A slashed member sends nothing; nor does a withdrawn one | 88; 4 | |
| An invalid proof is neither stored nor delivered | 10 | |
| Three copies at each of three complete stops | 5,000 | 5 copies; 7 after repair |
| Exactly one delivery to each subscriber | 31,825 | 4.0 s after acceptance, if online |
| No tag, nullifier or nonce in two epochs | 3,977 | |
| No secret, address or plaintext in a relay's files or debug log | 264 files | |

The other two runs failed the 10 s deadline, and nothing else:

- **The first** (`a641778`, 26 phones) had 23 misses, all the checker's error. It counted the 10 s in which one half ran
  while every holder of the checkpoint was dead. That half had it 0.4 s after the heal. Its clock now starts at the heal.
- **The third** (`3bbb681`) had 66 misses, up to 76 s, while other work drove the load average to 280. The probe's own
  proofs appear to have been starved: its attempts lasted 30 s, which is when a relay closes an idle connection. By
  their logs, all relays had each checkpoint within 6.4 s, and none refused a root later than 4.0 s. The run stands as
  failed, and the deadline has not been measured again on that commit.

Not covered: partitions between running relays, lying relays, clock skew, full disks, loss of unsynced writes, roster
changes and overload. Real proofs held the load to 12 new messages and about 45 replays per second.

## What reading found

No schedule was found that breaks a promise in the validator, coordinator, chain, store or fanout. The client had four
faults, each caused by one lying relay that serves as the phone's proxy. The simulators' liar only votes, signs receipts
and pushes, so it reached none of them. Each has a test in `crates/selkie-client/tests/core/lying_proxy.rs` that failed
before its fix.

| The lie | Effect | Fix |
|---|---|---|
| Forwards a message, and answers `bad_proof` without the coordinator's seal, twice | `Rejected`, yet delivered | The two refusals must have no possible author in common |
| Answers probes, and drops or refuses sealed replies | The phone blames fanouts and stores, keeps the proxy, and receives nothing | Retries alternate between proxies |
| Reports an old time after an import or restore | The phone skips too few epochs, reuses an id and reveals its secret | The skip waits for two clocks that agree |
| As coordinator answers `bad_epoch`, and as standby withholds | The honest proxy is demoted for an hour | A confirmed time is not doubted |

The last test passed at first, on 9 relays. The likely cause is that the liar is then also a store, and a read of it takes
the other proxy. On 30 relays it failed.

A counter of consecutive failures was considered for the second fault and not built: a proxy that passes every third reply
would reset it.

A member's status was also unsigned, so a relay could misreport a withdrawal; the final states now carry a certificate.
Left as it is: a restored phone whose clock is wrong and one of whose two proxies lies about the time sends nothing until
it changes proxies.

## The repeat on the final code

The check ran once more at `bcfd266`, with the same recorder, schedule, limits and checker, on 16 vCPUs. **All 28 rows
passed**, in 299 s: 139 members, 1,962 accepted messages, 3,695 accepted replays and 84 phone kills.

| Promise | Cases | Worst |
|---|---|---|
| Every relay has a new member's checkpoint within 10 s of the answer | 1,236 | 0.8 s |
| A relay admits the new member's proof within 10 s | 129 | 2.0 s |
| No registration is lost, and no honest member is slashed | 91 | |
| One checkpoint per height | 132 | |
| At most 20 messages per member and epoch | 222 | 20, in 39 cases |
| At most one of two messages under one id | 44 | |
| Every relay blocks an offender within 30 s; of these, after a heal | 528; 72 | 10.4 s; 1.1 s |
| A slashed member sends nothing; nor does a withdrawn one | 88; 4 | |
| An invalid proof is neither stored nor delivered | 10 | |
| Three copies at each of three complete stops | 4,911 | 4 copies; 7 after repair |
| Exactly one delivery to each subscriber | 31,761 | 4.0 s after acceptance, if online |
| No tag, nullifier or nonce in two epochs | 3,954 | |
| No secret, address or plaintext in a relay's files or debug log | 264 files | |

The rows cover all eight promises in [the guarantees](../docs/guarantees.md), but not every clause:

- The checker sets no deadline for the slashing itself. In this record, all 44 offenders were in a checkpoint within 3.6 s.
- It reads no frames between relays (P5), and judges neither overload, the end of a lease, the 85 s wait after a group's
  restart, nor the states `rejected` and `unconfirmed`, which did not occur.
- The gaps under Results remain. The load is light, so this run says nothing against the P1 misses that
  [the large runs](scale.md) had under overload.

## Tests that were changed after a failure

Each change was read afresh for whether the test stayed as strict. Three did not.

| Commit | Change | Verdict |
|---|---|---|
| `93d3281` | The simulator gave the bulk load to replacement replicas | **Weaker:** it avoided a defect of the registry. `1f55233` fixed the defect and `a941803` undid the change. `roster-churn.toml` passes without it. |
| `4f35b5a` | The root probe takes its time before the admission, not after | **Weaker, and kept.** A relay checks the root on arrival and the admission must still succeed, but up to 10 s of waiting for verification no longer counts. The simulator's page says so now. The check above does count that wait. |
| `6812baf`, `ae3b2e4` | An idle phone's hourly budget rose from 20 KB and 13 wake-ups to 25 KB and 16, and reads were allowed | **Weaker,** although the script became harsher too. `e91196b` restores the first limits for an hour without a reconnection. Six hours with reconnections allow 25 KB and 14 wake-ups per hour. |
| `c06cb28` | The root probe uses a new secret for each proof | As strict. It removes the probe's own rate limit, and no root needs to be skipped. |
| `9e9c376` | Machines without relays record checkpoints too | As strict: it adds observations, and three stricter checks. One unit test now kills six relays instead of three, and a new test covers three. |
| `c875605` | `MemoryDisk` keeps bytes durable that are overwritten with themselves | As strict. With the storage fix removed, the new storage test and the test of seeds 8125 and 9653 fail on the new disk. |
| `f2e599f` | The simulated operator waits up to 30 s for a replica handover | As strict. No assertion changed, the handover must now be seen in the directory, and the real command waits too. That the missing wait caused the one failure is inferred, not reproduced. |
