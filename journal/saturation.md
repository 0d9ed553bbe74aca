# What a saturated relay spends its time on

## Problem

Saturated, a relay of 0.4.0 carried 14% fewer messages than one of 0.3.0. The goal was at least as many, and then half of 0.3.0's CPU time per message.
**It now carries about as many. The second goal is missed.**

Whole runs are `selkie-sim run workloads/saturation.toml --drain-s 0`, in turn, on 32 vCPUs of an AMD EPYC (Zen 3, without AVX-512 IFMA) with data in memory. Only the host had other tenants,
and equal runs differ by up to 25%. Profiles and microbenchmarks are from a heavily loaded Zen 4 with IFMA.

| Three runs each, in turn | Accepted per second, in the best 10 s | CPU time per message, ms | Proofs per message |
|---|---|---|---|
| 0.3.0 | 2,185, 2,622, 2,759 | 3.37, 2.85, 2.83 | 3.4, 3.3, 3.2 |
| With the faster verifier | 2,385, 2,073, 2,472 | 3.28, 3.46, 2.92 | 3.4, 3.2, 2.8 |
| 0.3.0, in a second series | 2,371, 2,594, 2,759 | 3.41, 2.91, 2.62 | 3.1, 3.2, 3.2 |
| With all changes below | 2,451, 2,543, 2,985 | 3.18, 3.22, 2.64 | 2.4, 2.3, 2.3 |

In the last pair of rows, the vCPUs waited for the host for 34, 3 and 0 s, and for 54, 57 and 2 s. The medians are within each other's range. In the undisturbed third pair the new code carried 8% more.

## Each change's gain

| Change | Its own gain |
|---|---|
| A busy validator waits 600 ms for an attestation, instead of 200 | 2,671 and 2,687 messages/s against 2,197 and 2,168, and 2.9 ms against 3.5 |
| The portable verifier has its own Miller loop | 0.84 of the time for one proof, 0.79 to 0.82 for batches of 2 to 32, and 0.96 for 256. Nothing with IFMA. |
| A fanout sorts a batch of registrations once, instead of keeping an ordered set | Not measured alone |

**Late attestations.** Two verifications per message suffice, but the reports had over three. Temporary counters gave the reasons. They cover whole runs, whose ends are less loaded.

| Verifications per accepted message | Timeout of 200 ms | 600 ms |
|---|---|---|
| The coordinator and the attester | 2.00, 2.00 | 2.00, 2.00 |
| The attestation was late | 0.13, 0.15 | 0, 0 |
| The attester counted as silent after that | 0.29, 0.33 | 0, 0 |
| Hedged votes | 0.18, 0.23 | 0.13, 0.09 |
| Spot checks | 0.09, 0.09 | 0.09, 0.09 |

The windows let votes queue for about 120 ms, so the slowest took over 200. Each timeout cost three verifications on relays that attest too. That experiment had the longer timeout on all relays, and
for certificates too, none of which had been late. The kept rule applies only while the event loop is busy, as it was for most batches on every relay. Its cost: on a busy relay, an attester that falls silent
delays the waiting votes by 400 ms more, once, unless a hedge replaces them. The argument of [attestations](attestation.md) does not depend on the timeout.

**The portable verifier** had called blst for each step. Now `[z]B` from the Miller loop is B's subgroup check, the key's lines are precomputed, and weights of the form `a + b λ` reuse the doublings of the
checks of A and C. That made the subset checks of large batches needless. The figures are medians of both versions alternating in one process.

## What failed, or was not built

| Attempt | Result |
|---|---|
| Aggregates in IFMA lanes, with the signers' tables and 128 doublings | 69 µs against dalek's 86, or about 1% of a relay, for 200 lines of curve arithmetic. Five signers fill five of eight lanes. Not kept. |
| Transparent huge pages | 2,191, 2,238 and 2,535 messages/s against the second row above, for 45 MB more |
| Batches of proofs every 40 ms | 2,711/s in one run: no gain, and about 50 ms more until acceptance |
| A fixed attester at any load | 1,967/s in one disturbed run |
| One file for shares and reservations | Not built. Reservations come in slots of 40 ms, so their fsyncs take at most an estimated 0.7% of a core. |
| Several aggregates in one equation; X25519 in eight lanes | Not built. An estimated 2 to 3% each, and only in bursts. The second would handle the relay's private key. |

## What stands in the way

Without IFMA, 2.3 proofs take an estimated 1.1 ms, or three quarters of the goal's 1.45. The rest is spread thin. In an overloaded run of eight relays with IFMA, proofs were 18% of the samples, aggregates 7.5%,
socket calls 9%, X25519 4%, and all maps 3%. A similar run had 11% in allocation and copies, and no caller had over 0.4% of that. The three coordinators use 95% of their cores and the other relays 75%.

## The evening among 20 and 100 relays

One sample of real relays had 0.36 cores per relay among 20, and 0.58 among 100. **Neither the model nor [equal machines](#on-equal-machines) reproduce that.** These are single runs of
`message_cost --workload workloads/evening.toml --short`, with 30 messages/s and 220 phones per relay, a fifth of the evening's phones: `--scale 0.004 --relay-count 20 --rate 600`, and `--scale 0.02 --relay-count 100 --rate 3000`.

| Per message | 20 relays | 100 relays |
|---|---|---|
| CPU time, ms; of that priced | 6.55; 4.19 | 6.75; 3.77 |
| Deliveries | 2.2 | 2.7 |
| Packets | 44 | 51 |
| Wake-ups | 20.6 | 19.3 |
| Proofs; their batches | 3.5; 1.7 | 2.9; 1.1 |
| Commits of shares | 3.2 | 2.3 |
| Frames of registrations | 0.6 | 2.6 |

With 55 phones per relay the totals were 5.74 and 5.91 ms. So at a constant load per relay, the wake-ups do not grow: the grid of 2 ms bounds them. Frames share fewer packets, which ends at one packet each, and
fuller cells make up for it. The ratio of 1.33 between [400 and 1,000 relays](harness.md#1000-relays) is another case, with the same traffic on more relays.

Of the work that phones cause, registrations grow most, because a subscription reaches more stores. At five times these phones that is an estimated 0.02 cores, a tenth of the measured growth. The model has no long absences, whose reads
also reach more stores, and no suspended phones. The real sample of 100 relays had four relays on each machine instead of three, and a tenth of its phones had missed the start. A repetition with equal machines must separate those causes.

### On equal machines

The question for many machines: does a relay's CPU time grow when a small and a large network run at once, on the same relay machines, with all their phones? If so, which work grows?

`evening.toml` ran for 120 s at `4620bfd5`, with the scales 0.02 and 0.06. Each of 20 machines had one relay of the small network and three of the large, each on its own vCPU. The phones had 42 machines. This is one run.

| Per relay, seconds 30 to 90 | 20 relays | 60 relays | Growth |
|---|---|---|---|
| Cores, mean | 0.306 | 0.355 | 16% |
| Open sockets and files, mean | 4,085 | 6,097 | 49% |
| Memory, mean and largest, MB | 182, 282 | 235, 466 | 29%, 65% |
| CPU time per message over the whole run, ms | 10.1 | 11.2 | 11% |
| A returning phone's bytes, median, KB | 27 | 39 | 43% |
| X25519 in a later profile, % of the small network's samples | 4.1 | 5.9 | 44% |

So three times the relays cost a sixth more, and the earlier 61% was mostly that sample's setup. X25519 grows as the returns' bytes do: a phone's channels lie on more stores, and it seals a read for each.
That ends once each channel has stores of its own. The profile showed no other function of the relay that grew by over 0.4% of the samples. Why each relay has more sockets is untraced.

Both networks accepted every message and lost none, with a p99 of 829 and 649 ms. The checker reports 71 and 200 late deliveries, because the drain of 10 s ended before the copies between devices were due.

Two earlier attempts, one with 80 relays, failed because the phones' machines ran out of file descriptors. Allow 2,200 phones per machine among 60 relays, and 1,850 among 20.
