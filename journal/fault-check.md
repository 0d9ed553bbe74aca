# An independent fault check

## Problem

The simulators and their checkers were written together with the relays, so they can share the relays' blind spots. This
check shares no code with them. Up to 0.3.0 it was a throwaway recorder and checker outside the repository, and a reading of the
safety-critical code. [That of 0.4.0](#the-check-of-040), at the end of this entry, is in `fault_check/`.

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

## Under overload, and through an upgrade

The runs above never made a relay busy, so they say nothing about attestation, pacing or congestion control. Two scenarios
were added, each with the same fault schedule and rows:

- **Overload.** The 12 relays share 3 vCPUs. 480 further connections offer 3,000 messages/s for 170 s, each once, to
  channels that 32 further clients read. Each connection ends with an invalid proof. All proofs are simulated.
- **Upgrade.** `df28c22` creates the network and every phone's home. From second 63 each restart of a relay or phone
  starts the new build, so the network is mixed until second 113. Eleven phones stay old, and eleven are new throughout.

Each scenario ran once at `e7f02e0`, in the release profile, on ten vCPUs of a shared AMD EPYC machine. **Two of the 114
rows failed, for one cause.** The checker found each of nine faults planted in an earlier overload record.

| Row: cases, and the worst | Light load | Overload | Upgrade |
|---|---|---|---|
| Rows passed | 30 of 31 | 46 of 47 | 36 of 36 |
| Messages accepted | 1,945 | 209,199 | 1,943 |
| P1: every relay has the checkpoint within 10 s of the answer | 1,236; 1.2 s | 1,236; 2.8 s | 1,236; 0.7 s |
| P1: a relay admits the new member's proof within 10 s | 129; 6.2 s | 129; 2.8 s | 129; 4.7 s |
| P1: no registration is lost, no honest member slashed | 91 | 91 | 91 |
| One checkpoint per height | 133 | 112 | 131 |
| P2: at most 20 per member and epoch; one message per id | 218; 44 | 218; 44 | 224; 44 |
| P3: every relay blocks an offender within 30 s | 492; 2.4 s | 444; 9.3 s | 516; 2.3 s |
| P3: the registry removes the offender | 41 | 37 | 43 |
| A slashed member sends nothing; nor does a withdrawn one | 86; 4 | 86; 4 | 86; 4 |
| An invalid proof is neither stored nor delivered | 10 | 2,367 | 10 |
| P4: three copies at second 103 | 1,147; 3 | 155,407; 4 | 1,126; 4 |
| P4: three copies at second 160 | **36 of 1,820 had 2** | **118 of 208,962 had 2** | 1,821; 3 |
| P4: copies at the end | all 7 | all 7 | all 7 |
| P4: four copies, less the disks lost since acceptance, at all three stops | all | all | all |
| P4: exactly one delivery to each subscriber | 31,412 | 238,750 | 31,470 |
| P4: a request to running relays is answered within 10 s | | 263,775 | |
| P4: a message refused as overload is neither stored nor delivered | | 159,287 | |
| Every queued message of an honest phone ends accepted | 1,869 | 1,874 | 1,862 |
| P5: no tag, nullifier or nonce in two epochs | 3,915 | 3,925 | 3,912 |
| P5: no secret, address or plaintext in a relay's files | 257 files | logs and metrics only | 280 files |
| Each relay keeps what `df28c22` stored | | | 4,292 |
| Old phones, and new ones, send through old, mixed and new relays | | | 603; 602 |
| Old homes that the new build opened | | | 25 |

The overload was real: 22,848 of its refusals came while a relay was down, relays were above the 700 writes/s that make
them busy in 809 of 1,715 sampled seconds, and an accepted message cost 2.7 verifications instead of five.

Not covered: everything under "Not covered" above except overload, and votes that go straight to the stores, which need
longer round trips than loopback has. P1's clock starts at the answer. The longest registration took 14.4 s from its
request, in a schedule that leaves the registry without a majority for 10 s.

### The failure: two copies

All 154 messages were accepted between seconds 95 and 103, when only four of their stores ran. The other three were back
by second 113, but a store repairs an epoch only from its seal, here second 170 or 176. At second 148 two of the four
holders were rolled back, which left two copies. Every message was delivered, and ended on seven disks.

The repair is that of `df28c22`. Whether a run meets the case depends on which replica leads at second 148 and on when the
seal falls; the upgrade scenario passed here and failed in its trial. The guarantees promised three copies through two
lost disks, which was false, and `254b96e` corrects them. The row for four copies less the lost disks was added to judge
the corrected statement. It is weaker, so the first row stays, and fails. Open epochs have been backfilled since;
see [the repeat with backfill](#the-repeat-with-backfill).

### Trial runs

| Scenario | Commit | Result |
|---|---|---|
| Overload | `b00ba40` | Four rows failed through the harness. A disk copy held up the schedule for 21 s, and five relays were then restarted before their killed processes had released the data directory. Counted as down, they leave no violation. The copy now runs in the background, and a restart waits for the exit. |
| Upgrade | `b00ba40` | 9 messages had two copies at second 160. The other rows passed. |
| Overload | `fc36b63` | 1,097 messages had two copies at second 160. The other rows passed. |

## What reading the changes since `df28c22` found

No way was found for one lying relay to get a vote on an invalid proof, or for the reordering of control frames to break
a promise. The arithmetic of the IFMA verifier was not reviewed, only its tests.

| Finding | Evidence | Outcome |
|---|---|---|
| One relay could fill another's inbox, and every other link's votes and writes then waited behind 32,768 of its frames, against 512 before | `one_link_cannot_delay_the_data_frames_of_another` failed | `5bed0ef` serves the links in turn |
| An attester with slow pongs and empty attestations made three validators wait past their queue limit, so 9 of 10 attempts failed | `one_lying_attester_with_slow_pongs_fails_no_attempt` failed | `fc36b63` caps the wait |
| `selkie-sim merge` refused the histories of `df28c22` | It refused a version 1 header | `c5e09cc` reads them |
| A `df28c22` store drops a vote that names its message by id, so in a mixed network it waits for the coordinator's certificate | Read, not run | Left: it costs only latency |

| Commit | Change to a test, workload or checker | Verdict |
|---|---|---|
| `2bded76` | A bot abandons an unanswered SYN after 200 ms, instead of retransmitting for up to 10 s | **A lighter flood** once relays drop SYNs, and kept |
| `948f814` | `saturation.toml` offers 5,000 messages/s instead of 1,500, from 6,000 phones instead of 8,400, for 25 s instead of 30 | Harsher, but its figures do not compare with earlier ones |
| `70f46b6` | P1's time ends at the relay's verdict; missing deliveries are split into lost and late | Stricter, which undoes `4f35b5a`. A late delivery is still a violation. |
| `7382d1b` | `registration_kept` fetches each bucket once, after it timed out with one fetch for each member | As strict: every leaf is still compared, under a signed root no older than any of the bucket's registrations |
| `90071e2`, `46ec8c0` | The audit gains `proxy_avoidance`, which ignores a proxy that is one of the message's stores | Stricter than `df28c22`, and a planted leak is still found |
| Several | The audit's comparison of fields skips `attester` and `attestation_recipients` | As strict for the old fields. The new ones are judged only through the set of signers. |
| Several | Unit tests of the window, the pacer, the gate's lottery and the final exponentiation follow their new designs; the simulators' liar lies in more roles | As strict, or stricter |

## The repeat with backfill

The three scenarios ran once at `257c1bd`, with the same recorder, schedule, limits and checker, in the release profile.
**113 of the 114 rows passed. The three-copies row still fails under overload, for 4 of 216,053 messages.** The start was
timed so that the messages of seconds 95 to 103 were still unsealed at second 160, and in each scenario the rollback hit
two relays of the half that held them. So all three met the case that failed before.

| Row: cases, and the worst | Light load | Overload | Upgrade |
|---|---|---|---|
| Rows passed | 31 of 31 | 46 of 47 | 36 of 36 |
| Messages accepted | 1,996 | 218,046 | 1,953 |
| P1: every relay has the checkpoint within 10 s of the answer | 1,236; 0.8 s | 1,236; 7.7 s | 1,236; 0.7 s |
| P1: a relay admits the new member's proof within 10 s | 129; 5.1 s | 129; 4.0 s | 129; 8.3 s |
| P1: no registration is lost, no honest member slashed | 91 | 91 | 91 |
| One checkpoint per height | 127 | 119 | 130 |
| P2: at most 20 per member and epoch; one message per id | 220; 44 | 228; 44 | 218; 44 |
| P3: every relay blocks an offender within 30 s | 504; 2.6 s | 480; 8.5 s | 504; 10.3 s |
| P3: the registry removes the offender | 42 | 40 | 42 |
| A slashed member sends nothing; nor does a withdrawn one | 86; 4 | 86; 4 | 86; 4 |
| An invalid proof is neither stored nor delivered | 10 | 2,380 | 10 |
| P4: three copies at second 103 | 1,148; 4 | 171,561; 3 | 1,141; 4 |
| P4: three copies at second 160 | 1,877; 5 | **4 of 217,914 had 2** | 1,848; 4 |
| P4: copies at the end | all 7 | all 7 or more | all 7 |
| P4: four copies, less the disks lost since acceptance, at all three stops | all | all | all |
| P4: exactly one delivery to each subscriber | 32,219 | 251,063 | 31,509 |
| P4: a request to running relays is answered within 10 s | | 264,455 | |
| P4: a message refused as overload is neither stored nor delivered | | 153,249 | |
| Every queued message of an honest phone ends accepted | 1,919 | 1,912 | 1,876 |
| P5: no tag, nullifier or nonce in two epochs | 4,018 | 4,022 | 3,930 |
| P5: no secret, address or plaintext in a relay's files | 266 files | logs and metrics only | 258 files |
| Each relay keeps what `df28c22` stored | | | 4,419 |
| Old phones, and new ones, send through old, mixed and new relays | | | 576; 611 |

### The remaining failure: writes in flight at a crash

Of the background load, 572 messages were on four disks at second 103, two of which were later rolled back. 568 of them had
three or more copies at second 160. The other four were sent at second 94.6 or 94.7 and accepted by 95.2, just after half
the relays were killed. Each was delivered, and ended on seven disks.

Backfill counts the stores that a write names and that seem reachable, not those that sign a receipt. A store that dies
with the write in flight therefore counts as a holder, and gets the message only at the seal. That cause is inferred from
the times and the code; the frames were not recorded. A lying coordinator can suppress backfill in the same way. Backfill
has since been [replaced](completeness.md#following-the-neighbors-logs).

### The run before it

One run at `535e3bd`, where the backfill list was in memory only, passed 110 of the 114 rows. The upgrade passed whole.

| Row | Scenario | Cause |
|---|---|---|
| Three copies at second 160: 275 of 196,362 had 2 | Overload | The holders are killed at second 103, and forgot the list. `257c1bd` fixes it. |
| Every sealed epoch becomes complete: 6 and 9 of 36 phones | Light load, overload | The harness stopped the relays 1 s and 9.5 s after a seal, and judged statuses from after the stop. The phones' databases lack only that epoch. Why half the channels needed more than 9.5 s was not established; the row has no deadline. |
| Offenders with one share on each side: no cases | Light load | The probe proved 9 s before its epoch opened, so relays refused the root as stale. |

The last two depend on where in an epoch a run starts. The harness is unchanged and still has both defects.

### Review of the changes made after a failure

| Change | Verdict |
|---|---|
| `1cfa5df`: the simulator does not time an offence from shares that overload refused | Right, and as strict. An offender is a member whose two shares relays examined, and `overloaded` precedes verification, except for a repeat of a message that is under way. An unanswered share still starts the clock, and the set of offenders is the same. |
| `a9898da`: backfill | Safe: the receiver checks the certificate, the group and the seal, as for any write. Lists, reads and the rate are bounded. It missed the failed case: in a unit test, holders that restarted left four copies. |
| `a9898da`: `repair_takes_no_message_without_a_valid_certificate` also forges the liar's writes | **Weaker,** as were four unchanged tests. Backfill left the reconciler nothing to copy, so all five passed with its copying disabled. |
| `257c1bd`: the list is on disk, test writes name the whole group, and that test is restored | Right, and as strict as before backfill: the same 18 tests fail with the reconciler's copying disabled. The list costs its two senders one more append for each batch while a group has fewer than six stores. |
| Harness: a restart waits for the killed process to exit | As strict. No limit changed. |
| Harness: under overload the disk copy runs in the background | The schedule now holds. The copy can be later than second 62, so a rollback may lose somewhat less. The other scenarios are unchanged. |
| Checker: the row for four copies less the lost disks | It matches the corrected guarantee. It excuses any lost store of the group that lacks the message, even one that never had it, so it cannot replace the three-copies row, which stays. |

## The repeat with log-following backfill

The three scenarios ran once at `e29e5da`. The fanout then began to pace replays, so two ran again at `0a7edc1`. The
schedule, workload and limits are unchanged; the release profile ran on twelve vCPUs of a shared AMD EPYC machine at a load
average of 25 to 65. **Every row passed in all five runs.** The start is now fixed within the epoch, which leaves the
messages of seconds 95 to 103 unsealed at second 160 and avoids the harness's two defects. The upgrade starts from `e1202bb`.

| Row: cases, and the worst | Light load | Overload | Upgrade | Overload, `0a7edc1` | Upgrade, `0a7edc1` |
|---|---|---|---|---|---|
| Rows passed | 31 | 47 | 37 | 47 | 37 |
| Messages accepted | 1,966 | 183,275 | 1,914 | 194,828 | 1,972 |
| P1: every relay has the checkpoint within 10 s | 1,236; 0.7 s | 1,236; 2.3 s | 1,236; 0.6 s | 1,236; 2.8 s | 1,236; 0.9 s |
| P1: a relay admits the new member's proof within 10 s | 129; 7.4 s | 129; 3.1 s | 129; 4.4 s | 129; 3.2 s | 129; 7.9 s |
| P2: at most 20 per member and epoch; one message per id | 220; 44 | 217; 44 | 221; 44 | 218; 44 | 219; 44 |
| P3: every relay blocks an offender within 30 s | 504; 10.2 s | 456; 10.5 s | 504; 1.7 s | 480; 8.9 s | 492; 10.4 s |
| P4: three copies at second 160 | 1,845; 7 | 183,128; 5 | 1,800; 7 | 194,654; 5 | 1,854; 7 |
| Of these, on four disks at second 103, two of them rolled back | 28; 7 | none | 12; 7 | 1,607; 5 | none |
| P4: exactly one delivery to each subscriber | 31,729 | 212,902 | 30,918 | 224,615 | 31,813 |
| P5: no tag, nullifier or nonce in two epochs | 3,962 | 3,933 | 3,853 | 3,968 | 3,971 |
| Registrations that a registry of mixed versions answered | | | 27 | | 27 |
| Databases of version 1 that the new build opened | | | 25 | | 25 |

- The first overload run missed the case that failed before: its random ring put the two rolled-back relays in no group
  with only four running stores. The second met it. One more overload run was stopped before its first fault, to take the
  newer commit. The last upgrade ran while the second overload run drained.
- Under overload a rolled-back store is not refilled within 11 s: at second 160 of the first run, each lacked about 34,000 messages.
- The overload runs accepted 16% and 11% fewer messages than at `257c1bd`. The machine was busy, and the cause was not examined.
- The mixed registry had an old leader throughout the first upgrade, and mostly a new one in the second.
- The checker found each of 24 planted faults. Everything under "Not covered" above still is, as are planned proxies,
  which need 20 relays, the channel limit, and catch-up on more than 8,192 messages.

### What reading the changes since `e1202bb` found

No way was found to break P1 to P5 through the backfill, the encoded votes, the signature caches, the elections, the shared
registry requests, the members' tier, the tree prefixes or the migration. The verifier's arithmetic was not reviewed.

| Finding | Evidence | Outcome |
|---|---|---|
| The channel limit counted requests before their proofs were verified, so one relay or subscriber could silence any channel | `requests_without_a_valid_proof_do_not_use_up_a_channel_rate` failed | `cf054f7` counts verified shares only |
| Older and newer stores do not backfill from each other, except for what an older one pushes | Read | In the changelog; the seal repairs it |
| A member can give two of its own messages one short id with about 2^32 hashes, and backfill then skips one | Read | Left: reconciliation compares whole ids |

| Change to a test, workload or checker | Verdict |
|---|---|
| `1e27f63`: a phone's newest root may be as old as its 12 s period, not 3 s | **Weaker,** by design. It also stopped checking every message of later epochs, which `3bafbe3` restores. |
| `d8fa864`: store tests run without backfill unless they ask for it; one test moves | As strict: the reconciler must still copy, and the moved test compares every id on every disk. |
| `0a7edc1`, after a miss: the simulator reads unseen checkpoints from the disks | As strict. A later checkpoint proves the earlier one, so the time is an upper bound, and two other checks see more. That it explains the miss was not checked here. |
| `44c44b7`: the test of refused retries gives each message its own tag | As strict. The channel limit would otherwise refuse in place of the windows. |
| `overload.toml` offers more, to three cores instead of nine; `tree-data.toml` sends more and reconnects; withdrawals come in random order | Harsher. Their figures do not compare with earlier ones. |
| Phones count their own tree data, in place of a probe | Stricter: it includes arrivals and hedges. |
| The nextest profile is gone; tests of the windows, the inbox, scores, votes and the mock store follow their new designs | As strict. |

## The check of 0.2.0: slow links and operating procedures

A new recorder and checker drove the `selkie` program and the Python bindings, with real proofs, in the dev profile. Each
relay and phone had its own network namespace, so partitions were real and `tbf` limited the links; no latency was added.
The checker decrypts the stores' files by the documented format, and found seven of seven planted faults. All scenarios ran
at once, one run each, on a busy 32-vCPU machine. The code is `129e124` with the change of `def68eb`. The table's
first three runs and the plain restore were repeated at `faa9ee6`, and passed all 77 rows.

The fault schedule has kills, pauses, two wipes, a rolling restart, a 40 s partition, two rollbacks and a complete stop.
Twelve phones send at their quota, one message in 15 of 64 KiB, while other members join, exceed it or send invalid proofs.

| Scenario, on 9 relays unless stated | Rows passed | Figures |
|---|---|---|
| The fault schedule; at 10 Mbit/s; on 16 relays | 18 of 18 each | 900 to 1,005 messages each |
| The fault schedule at 1 Mbit/s | **14 of 18** | See below |
| Nine wipes with `--check` between, at 10 and 1 Mbit/s | 30 of 30 each | The check passed after 52 to 64 s, each time with all 7 copies |
| A phone's catch-up of 4.9 MB at 10, 1 and 0.25 Mbit/s | 13 of 13 | 6, 44 and 198 s |
| A catch-up of 2.6 MB with the relays at 1 Mbit/s too | 11 of 11 | 185 s; the link needs 21 |
| Single 64 KiB messages at 100, 10, 5, 2 and 1 Mbit/s | 25 of 25 | At most 18, 23, 45, 77 and 367 copies sent; 50 s at 1 Mbit/s |
| Starts with two clocks at +8 days, +8 hours and -8 days | 23 of 23 | No copy deleted |
| Registry restore; with three keys lost | 23 of 23; 26 of 26 | |
| 1, 3 and 9 relays change their address | **34 of 35** | A running app ignores the newly installed network file. The guide now says to restart it |
| Import and two kinds of copy, while the old homes send | 15 of 15 | |
| Full disk, `channel leave`, withdrawal, expiry | 18 of 18 | |

Not covered: lying relays, CPU overload, latency, power loss, relays' full disks, zones, an upgrade, and frames between relays.

### The failure: congestion collapse at 1 Mbit/s

Three minutes after the load, messages were still pending and five deliveries were missing, and `--check` kept failing. Every
accepted message had at least five copies. The P1 row failed for one member whose probe apparently held a path from before
its registration; at `75d21e9` it failed with 20 s. The cause is inferred from byte counts, socket queues and the code:

- An entry store needs longer than the attempt's 3 s for its copies of 64 KiB, so each retry sends them all again.
- A catch-up soon asks every store. Their pages fill the proxy's link, cancelled replies stay queued, and new reads expire
  behind them. In two earlier runs a catch-up of 2.6 MB missed the limit of 400 s, and no fix addresses that.

`def68eb` adds the payload's transfer time to the hedges, which cut the copies at 10 Mbit/s from 35-55 to 21-24. A read window
that halves at each loss, with longer waves, gave 65, 191 and 205 s for the catch-up, against 185 s without, and was dropped.
The likely cure is flow control between relays. Until then the guide asks for 10 Mbit/s.

### Earlier runs and reading

The first run misread the bindings' enum names and was discarded. Three rows were then wrong, and were corrected: an unlisted
member's message is rightly rejected, a copied home's refund gives the same identity, and an offender counts only after relays
have examined both shares.

Reading found no way for one liar to get an invalid certificate stored, fake an acceptance or hide a message. But an attester
that was 175 ms late closed its coordinator's window, which refused 305 of 800 messages. `110e1f8` fixes that.

| Change to a test or check since `6a3a3ed` | Verdict |
|---|---|
| The store tests' phone ignored invalid certificates; any refusal counted as overload; any store could deliver the message being synced | **Weaker;** restored |
| `proxy_avoidance` leaves out coordinators | The alarm was false: an uncaptured coordinator counts for one side only. But it is **weaker:** no feature compares coordinators with proxies now |
| An idle phone's 20 and 25 KB became 33 and 40; three voucher answers in 10 s; a ban needs three coordinators; a fetch after a silent entry store may take 1 s, not 350 ms; forged receipts cost a retry; a silent peer is detected later; one replica's files need `force-recovery` | **Weaker,** each by design |
| Deliveries are observed 3 s longer; root probes restart when a lie ends | Slightly weaker. A lost message or late root is still a violation |
| `a_member_chats…` waits for a checkpoint before the refused send | The old test raced; stricter otherwise |
| `wait_until_healthy` no longer calls `--check` | It keeps the old condition, and a new function waits for the stricter check |
| Tests of the pacer, congestion, deferred frames, the node cache and votes at stores | Removed with their code. `Context::defer` and the new pacer have no unit test |
| The simulator's loss model, and link delays that count from the write | Sound, but they change latencies, which no longer compare with earlier runs |
| `copied_database_skips…`, `store_message_at_seal`, `unreachable_stores…`, clock, format, protocol, validator, window and registration tests, the retry count, the oracle | As strict, or stricter |

## The repeat with flow control

Another new recorder and checker drove the `selkie` program, the Python bindings and, for joiners and misbehaving members,
`Session`, with real proofs, in the dev profile. Each relay and phone had its own network namespace, and `tbf` limited links
each way, with a queue of 200 ms. The checker reads messages and checkpoints from the disks by the documented formats, and
found 22 of 22 faults planted in a record or in copies of its files.

Every scenario is judged by P2, P4 and P5, one checkpoint per height, no honest member slashed, and true send states. The fault
schedule adds P1, P3, removed members and invalid proofs. It has the faults and load of the last section for 250 s, six
subscribers per message, a phone killed every 5 s, and 180 s to drain. The last check's subscriber count and queue length were
not recorded; at 1 Mbit/s, `f1f8b4d` misses more deliveries here than its predecessor did there.

**At `e70ed04` all 620 rows passed,** in one run of all scenarios at once, on a shared 32-vCPU machine. The table has that
run. **A whole repeat after the last fix, at `b11aafe`, passed all 620 too;** at 1 Mbit/s it drained in 141 s, and P1 took 5.3 s.

| Scenario, on 9 relays unless stated | Rows | Figures |
|---|---|---|
| The fault schedule; at 10 Mbit/s; on 16 relays | 30 each | About 1,080 messages and 6,750 deliveries each; P1 at most 1.4 s, P3 4.9 s; at least 4 copies |
| The fault schedule at 1 Mbit/s | 30 | P1 3.1 s, P3 5.7 s; drained in 116 s; the median delivery took 9 s, the slowest 243 s |
| Nine wipes with `--check` between: 32 MB at 10 Mbit/s, 2.6 MB at 1 | 47 each | The check passed after 56 to 59 s, each time with all 7 copies |
| A phone's catch-up of 4.9 MB at 10, 1 and 0.25 Mbit/s | 25 | 5, 42 and 176 s; from open epochs at 1 Mbit/s, 103 s |
| A catch-up of 2.6 MB with the relays at 1 Mbit/s too | 21 | 36 s |
| Single 64 KiB messages at 100, 10, 5, 2 and 1 Mbit/s | 37 | 12 to 19 copies sent; at most 6.8 s at 1 Mbit/s |
| Starts with two clocks at +8 days, +8 hours and -8 days; phones' wrong clocks | 39 | No copy deleted |
| Registry restore; with three keys lost | 37; 40 | |
| 1, 3 and 9 relays change their address | 43 | Running apps resume without a restart |
| Import, two kinds of copy and a shared home; an import during a partition | 51; 22 | |
| Full disks of a phone and of two relays, `channel leave`, withdrawal, a late joiner; expiry | 38; 25 | |
| Upgrade of relays and homes that `6a3a3ed` wrote, then `set-cells` and a wipe | 28 | |

Not covered: lying relays, CPU overload, floods, latency and random loss, power loss, damaged files, zones, Kotlin, frames
between relays, and the privacy that needs 20 relays.

### Failures in the earlier runs

| Commit | Scenario | Failure |
|---|---|---|
| `f1f8b4d` | Faults at 1 Mbit/s | 798 of 996 sends pending, 16 deliveries missing, a slashing after 48 s |
| `f1f8b4d` | Single messages at 1 Mbit/s | One took over 60 s; up to 329 copies |
| `f1f8b4d` | Catch-up and wipes at 1 Mbit/s | `wait_until_caught_up` returned with 0 and 1 of 40 messages |
| `f1f8b4d` | Addresses | Running apps ignored the new network file |
| `f1f8b4d` | Import during a partition | **The honest member was slashed** |
| `085f4cc` | Faults at 1 Mbit/s | 3 sends pending, 145 deliveries missing, 23 messages on 6 disks, and `--check` failed |
| `c2fc0b5` | Faults at 1 Mbit/s, one of two runs | One phone lacked three 64 KiB messages. The other run drained in 140 s |

The first whole pass, at `bafc874`, passed every row, but drained 1 Mbit/s in 179 s of the 180. Since `5438bcb` that scenario
has passed all seven of the check's runs, in 116 to 141 s. In both late failures, one or two relays with six to eight phone
connections still sent while most others were idle.

The check itself had these errors. The replacements for P1 and for the quota were reviewed separately, and found as strict.

- A trial misread the bindings' enum names and was discarded.
- P1's admission row failed with 11.1 s at `f1f8b4d` (10 Mbit/s) and at `5438bcb` (16 relays). In the second run the probe's own
  proofs were timed, and took 5 to 10 s, because about 100 started at the heal. It now proves while the relay is unreachable.
  The clock, limit and cases are unchanged.
- One row expected a `Moved` home to receive. Another expected 30 messages within 150 s of an import, and failed at `085f4cc`:
  **an import now halves the quota for an hour,** a regression by design. That row now demands three full epochs' quota.

### Reading the changes since `f1f8b4d`

No way was found to lose an accepted message through flow control, the second hop, the merge pages or the registry's changes, or
to pass an invalid proof with the new batch weights. The Ed25519 field arithmetic and the relay's timers were not reviewed.

| Finding, read and not run unless stated | Outcome |
|---|---|
| An older network file could undo a known restore; a full disk gave two misleading errors (run) | Fixed in `3316d40` |
| An importing home counted the other home's ids as spare | Fixed in `d5967ca` |
| A Kotlin block that times out while it handles a message gets it again | Documented |
| For its first hour an importing home cannot send without the registry, and its quota does not show that | The first is documented |
| Two copies of a home that never exported can still be slashed in a partition | Documented |
| A wiped or lying store counts among the four answers that end `wait_until_caught_up` | Documented |

| Change to a test, rig or audit rule | Verdict |
|---|---|
| `9f91cf9`: client tests use real relays, and fewer of them | **Weaker** in size. The idle budgets run among 9 and 20 relays, not 400, and among 120 only on request. Two deadlines grew by 3 and 4 s, and a prepared send's by 275 ms, to follow real relays. Stricter in having no stand-in |
| `b9c60b6`, `81cc9c6`: `no_sender_beside` compares messages of one time and size | The old rule had false alarms. **Slightly weaker** for one member, who gets one trial in 3 s; stricter for a leak of all members. `coordinator_avoidance` restores a lost comparison |
| `3209103`: the simulator's joiners have their own runtime | As strict. The generator's queueing no longer counts, so P1's figures do not compare with earlier runs |
| `f2d20aa`, after a failure: the late entry store is the most used one | As strict: 38 events instead of 3, with the same seed and assertion |
| `e70ed04`: the merge test counts further requests instead of pages | As strict: it still forbids a second round trip |
| The harness and the liar follow deadlines instead of ticks; rigs and the audit reassemble fragments; signature, restore and address tests; `selkie-dst` fails on any panic | As strict, or stricter. No existing workload or oracle changed |

## The check of 0.4.0

A model that had not written the system listed the promises from its documents, and wrote [a new recorder and checker](../fault_check/README.md).
Seven scenarios run side by side. Each combines the members' procedures with faults, and most add an operator's procedures:
crashes, partitions, a provider's loss with a suspension and return, rotations of keys, roster changes, a restore, and the upgrade from 0.3.0.

**The run before [the last fixes](#the-repeat-at-e7b6874b) passed all 41 checks, and left 11 entries of the list untested.** It had seed 3, the code of `150c0598` in the dev profile and the harness of `eabf00be`.
It took 21 minutes and 7.4 cores of a shared 32-vCPU AMD EPYC machine, whose load average reached 390. Only `provider` takes over ten minutes, because a
suspension and a return take fifteen.

| Promise | Cases | Worst |
|---|---|---|
| P1: a relay admits a new member after 10 s; the registration is saved | 406; 94 | |
| P2: at most 20 per member and epoch; one message per id | 435; 93 | 20 |
| P3: an offender is slashed; a relay blocks it | 56; 232 | 2.1 s without a fault, polled every 2 s |
| P4: copies at the acceptance; at the end | 2,391 | 4; 7 |
| P4: each device gets each message, once | 28,705 | 123 s after the acceptance, through faults |
| P4: one sort key; the order of sending | 4,050; 24,300 | |
| No honest member is slashed; no removed one sends; no forged proof passes | 136; 133; 16 | |
| A file is readable | 560 | |
| A catch-up covers what was accepted | 357 | |
| A push returns a text; each once | 529; 860 | 50 s |
| Messages of 0.3.0 are there after the upgrade | 451 | |

Not tested: overload, floods, lying relays, wrong clocks, lost unsynced writes, frames between relays, expiry, refunds, and the client features and procedures that
[the list](../fault_check/checker/promises.py) names without a check. The links have no delay, and the load is about one message a second per network.

### What it found

| Run | Wrong answer | Fix |
|---|---|---|
| Seed 1, `e3d6a4c3` | After an incomplete result, later pushes were complete without 8 texts | `33610011`, which the simulator had prompted minutes earlier |
| Seed 2, `upgrade` | [A text that overtook its contact was never notified](bugs/text-before-its-contact.md) | `3eff9c62` |
| Seed 3, `restore` | [A text arrived twice around a rotation](bugs/rotation-during-handling.md) | `cfcacdcc` |

All three are in the client, and no run lost a message. The last two are races of under a second that each showed once in about 25 scenario runs, so their regression tests
are better evidence of the fixes than the later runs are. The first passed the first checker: its wake-up row excuses partitions. It showed only as a delay of 122 s, and got a row of its own.

### The check's own errors

| Failure | Cause | Change |
|---|---|---|
| One admission of 331 was closed after 31 s, in the first run | Inferred: at a load average of 230, all of the run's processes shared one scheduler group. The probe's other admissions took 23 to 31 s, and a killed relay took 15 s to exit. | Each process has its own session. The row is unchanged, and that run stands as failed. |
| A returning relay was 17 s late for its 750 s, twice | The timeout put the lease's end one epoch too early | Two steps, of which the registry's has 30 s to spare in place of 150. Reviewed separately as strict. |
| Silent items to a rotated channel were missing | The documents say that a late rotation leaves them `Unconfirmed`, and the senders did report that | Only those are excused, and every other item must end as accepted. Reviewed separately as strict. |
| A returning device lacked up to 330 deliveries | The app's new handling delay kept it from reading its backlog. In the two cases examined, the home had every one. | No delay for a backlog. The limit is unchanged. Reviewed separately. |
| With seed 4, a suspended device did not list a contact as `Active` | The confirmation is a silent item, which wakes nobody. The device got the contact's texts. | `Accepted` suffices while it is suspended. That scenario then passed with the same seed. Reviewed separately. |

The first run also tested P3 less than it seemed to. Only 18 of 48 offenders counted, because the others had a stale root, or the block closed their
connection before the second answer. Offenders now fetch each side's root, and a single `nullifier_used` shows that two shares have met.

### The repeat at `e7b6874b`

`scripts/fault-check.sh` ran from a fresh clone, with release builds and its default seed, beside the test suite. **40 of the 41 checks passed.** None of 26,472 due deliveries was lost or
duplicated, all 59 offenders were slashed, and none of 134 honest members was.

`O.healing` failed: a relay that was stopped for 331 s was not suspended, and so could not return either. The three relays of the lost provider were suspended after 303 s, exactly at an epoch's start.
The inferred cause is that a quiet registry acts on a silence only at an epoch's start, which came 12 s after the first relay's restart. The check allows 30 s beyond the five minutes of the manual.
The run stands as failed, and neither the registry nor the check has been changed.

## The stricter check

The check of 0.4.0 passed beside many bugs, because its load used no lifetime, deletion or mute, seldom filled a quota, and met no wrong clock, delay or power loss.
The scenarios `clocks` and `power` add those, and the seven others keep their load and seeds. The 41 checks became 50.

| Former excuse | Now |
|---|---|
| A silent item that a late rotation has left `Unconfirmed` | Due like a text |
| A file after four lost disks | Due |
| Every message of a chat that later ends in a block or a removal | Due if accepted before the removal, or 130 s before the block |
| A wake-up while any two relays are disturbed | Excused only if two stop while they can hold its token |
| `network status --check` with `--keep-disk` | Only after three lost disks |
| A failed `handle_push`, or a panic in a log | A violation |
| A suspended device whose contact is only `Accepted` | **Kept during the suspension.** Without it one of nine scenario runs failed, since the confirmation wakes nobody, as documented. All devices must list it as `Active` at the end. |
| A relay's return in two timeouts, with a lease of 30 s instead of 60 | The first limit of 750 s applies to their sum. **The lease stays:** one of 60 s ends 120 to 180 s after the registry's decision at 600 s. |

On the programs of 0.4.0, `clocks` failed ten checks, with 134 missing deliveries. Some of those followed from procedures that timed out on a starved machine.

### Results

Both runs had release builds and seed 1, on six shared vCPUs of an AMD EPYC machine.

**The unchanged check at `4620bfd5` passed 37 of 41.** None of 24,791 due deliveries was lost or repeated, and the suspensions came on time. Its seven scenarios ran at once and starved each other,
at a load average of up to 656. That is the inferred cause of 267 failed admissions, whose probes were closed after 30 s, and of a contact's timeout, which failed two checks. The fourth failure was the product's:
a phone that may not prove had admissions for only two relays, and 11 texts were not notified after both had been removed.

**The stricter check at `320c85cc` passed 46 of 50,** with four to six scenarios under load at a time. None of 35,837 due deliveries was lost or repeated, and no admission was late.

| Check | Violations | Cause |
|---|---|---|
| `P4.timely` | 14 of 8,672 | Twelve copies for other devices took 105 to 115 s at a full quota. In the home that was examined, they waited behind a message for the devices that had no deadline. Two took 66 s, for a limit of 65. |
| `P4.reply` | 4 of 3,786 | All relays restarted with clocks 30 s slow. Replies then sorted before two texts that were dated by the earlier network time. |
| `C.lifetime` | 1 of 122 | The clock of a phone without any relay jumped ahead by 100 s, which ended a lifetime 11 s early. |
| `G.files` | 1 of 918 | A backup that was restored on the same machine finished its original's download. The original then reported `Failed`, although the file was saved. |

The [late copies](bugs/overdue-copy-waits-for-update.md), the download and the replies to texts that had arrived before the step are fixed since, with tests in virtual time. The check has not run again. The lifetime is a known issue,
and the two copies of 66 s are unexplained.

A trial at `4620bfd5` also gave one text two sort keys. It was queued under a fast clock, and then sent by both a home and its restored backup.

### The check's own errors

| Failure | Cause | Change |
|---|---|---|
| Relays answered a new member with `bad_proof` | Inferred: the probe had its path from a delayed relay that lacked the registration | It refuses such a path, and must get a right one within the 10 s |
| A catch-up lacked a channel | The channel was archived | Archived channels are not due |
| The scanner crashed | It raced the wipe of a disk | A lock |
| A text had ended as `ExpiredInFlight`, or a file as `UploadFailed` | The first had no answer yet, and the second went to a contact that was then blocked | Both are allowed in those cases |
| Copies took 69 to 111 s, for the new limit of 65 | With at most ten free ids, copies take one id of each epoch, which they share with a new inbox's addresses | After ten messages in its epoch, a copy has 80 s from the previous copies or addresses. A separate review refused that limit for the other copies. |
