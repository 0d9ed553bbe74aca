# Registration on starved relays

## Problem

On 400 relays with half a core each, [`partition.toml` and `botnet.toml`](scale.md) made registrations take up to 16.5 s. We had
blamed the rebuilding of links and the replay of subscriptions, without a profile. At `--scale 0.05` nothing was late, because
scaling also divides the joins, withdrawals and offenses, and every replica handles all of those.

The histories of those runs split the time into three parts:

| Part, worst case | `partition.toml`, the 25 s after the heal | `botnet.toml` |
|---|---|---|
| From the request to the first checkpoint with the member | Up to 15 s for new requests, with two gaps of 2 s between checkpoints | 9.6 s, usually under 4 s |
| From there until the last relay has the checkpoint | 2.8 s | 1.5 s |
| Until the last relay has admitted a proof against it | 8 s after the heal | 8.1 s |

## Reproducing it on one machine

28 or 40 relays shared 11 or 12 vCPUs, with 4,200 or 5,000 phones, the unscaled churn and a partition of 45 s. A temporary
patch timed each stage at the phone, the replica and the event loop. Builds ran on the same cores, and some event loops got only 7% of
one, so these runs found causes and measure nothing else. Two more runs were useless, because the phones' processes were starved.

| Run | What it showed | Change |
|---|---|---|
| `e1202bb` | The registry had no leader for 30 s after the heal, even once the load had ended. Up to 2,048 calls each polled for a leader 20 times a second, on the thread that ran the election. Followers verified forwarded requests before they noticed that they did not lead, and every hedge became a log entry. | Copies of a request share one submission. A call waits for a new leader instead of polling |
| The same | Event loops went up to 3.2 s without reading a control frame | A burst spends at most 10 ms on data frames |
| With those | Phones took 5 s to connect. A relay started one handshake for each round of its event loop, a few dozen a second | Eight for each round |
| With that | The leader verified about 100 requests a second, because each went to the blocking pool and back, and a wake-up took 10 ms or more. The queue outlasted the 6 s timeout of every call in it | Verification runs on the replica's thread, in turns with Raft, behind a cache |
| With that | One poll of the listener took 55 ms of CPU time, or over a second. Its budget refills at 15% of the wall clock, which a starved thread never uses up | It yields after 256 sockets |
| The same | A healthy leader with two slow followers committed nothing for 24 s | The lease, below |

## The lease

openraft refuses a write unless a majority has acknowledged a message that was sent within the lease, and the lease is
`election_timeout_max`. Ours was 650 ms, for the sake of failover. Heartbeats are sent one at a time, so writes failed part of
the time from a round trip of 325 ms, and always from 650 ms. The longest round trip between regions is 310 ms before any queue.

This needs no load to show. Five replicas in virtual time, with the same delay on every link; 20 registrations for each round
trip, and 40 crashes of the leader at 310 ms. Times are median / maximum in seconds.

| Lease | Registration at 310 ms | 500 ms | 700 ms | 1,000 ms | 1,400 ms | Just after the leader crashes |
|---|---|---|---|---|---|---|
| 650 ms | 1.2 / 1.4 | 2.4 / 2.8 | Over 30 | Over 30 | Over 30 | 3.7 / 3.9 |
| 1.2 s | 1.2 / 1.2 | 2.0 / 2.5 | 2.8 / 3.2 | 4.8 / over 30 | Over 30 | 4.3 / 4.7 |
| 1.5 s | 1.2 / 1.2 | 2.0 / 2.5 | 2.8 / 2.8 | 4.2 / 4.6 | Over 30 | 4.7 / 5.2 |
| 2 s | 1.2 / 1.2 | 2.0 / 2.5 | 2.8 / 2.8 | 4.0 / 4.4 | 6.0 / 6.4 | 5.2 / 6.0 |
| **4 s, which followers end when the leader is silent** | 1.2 / 1.2 | 2.0 / 2.5 | 2.8 / 2.8 | 4.0 / 4.4 | 5.6 / 6.1 | 3.6 / 3.8 |

A series ends at the first registration that takes over 30 s. Each plain lease above 650 ms failed the test that allows a registration 5 s through a crash. The
last row tells silence from delay: the replicas' own heartbeats need no round trip, so they keep arriving behind any queue. A
follower ends its lease through openraft's handler for a leadership transfer, and then campaigns with a pre-vote.

What it costs: a follower whose lease has ended stays without one until the next election. Three false alarms in one term, at
different followers, therefore allow an election that was not needed.

Answering openraft's heartbeats from the last acknowledgement would also have kept the lease valid. It was rejected on paper,
because the same acknowledgements confirm the leader's reads, and a stale read can refuse a request for good.

## Result

`starved-partition.toml` with `--drain-s 25` on an idle machine of 32 vCPUs without IFMA, alternately. Its 20 relays have 0.4 cores
each and are overloaded for most of the run. `44c44b7` also has other changes of that day, to proxies, admissions and windows.

| Commit | Late registrations, of 2,757 | Slowest, s | Slowest removal, s | Other violations |
|---|---|---|---|---|
| `2f73769` | 2,041; 882; 1,176 | 18.3; 31.4; 61.3 | 18.3; 52.5; 30.0 | `checkpoint_spreads` in the first run, P3 in the others, and 18 missing deliveries in the third |
| `44c44b7` | 13; 33; 259 | 11.8; 13.6; 11.5 | 27.8; 20.8; 10.9 | None |

**P1 is still missed there,** counted from the request. Counted from the answer, it held in all three runs. The violations that were
printed are of requests from the time of the partition. In the instrumented runs the slow relays were those that had been cut off: each then hashes
hundreds of offenders, reconciles its stores and serves its phones' catch-up at once, and its event loop gets about half of its CPU time.
Lowering those threads' priority was estimated to save a quarter, at the cost of P3's margin, and was not built.

`starved-botnet.toml` with `--drain-s 40`, on the same kind of machine:

| Commit | Late registrations, of 1,767 | Slowest, s | Accepted per second | Other violations |
|---|---|---|---|---|
| `2f73769` | 275; 16; 421 | 17.4; 12.6; 25.4 | 372; 380; 322 | Missing deliveries in all, unresolved sends in two, `checkpoint_spreads` in one |
| `3bafbe3` | 0; 0; 0 | 6.8; 6.4; 7.5 | 441; 465; 445 | None |

The eight fault workloads ran at `--scale 0.0225`, each with its relays and phones on eight vCPUs of a busy machine.

| Commit | Workloads | Violations |
|---|---|---|
| `e29e5da`, or just before it | `crashes`, `power-cuts`, `lost-disks`, `liar`, `clock-skew` | None |
| The same | `flapping`, twice | One each, [the checker's error](simulator.md#a-checkpoint-that-no-probe-can-see) |
| `0a7edc1` | `flapping`, `roster-churn` | None |
| `0a7edc1` | `partition` | **Three of P1,** up to 10.6 s, about 9 s after the heal. A cold build ran on other cores and the generator lagged by up to 1.5 s. It was not examined |

`partition.toml` at `--scale 0.05` then ran once at `0a7edc1`, on 32 otherwise idle vCPUs, and **broke P1 twice**, in 12.3 and 11.7 s. Both phones
asked during the partition, on the registry's side, while checkpoints continued. Those that had waited for the heal were answered within 2.6 s of it.

The two were answered after 9.9 and 10.8 s, though no gap between checkpoints exceeded 2.4 s. One run of `e1202bb` on the same machine, with a shorter drain, kept P1 with
a worst time of 4.3 s, so this is **probably a regression**. Its cause is not known. The partition leaves exactly three replicas, so the changes to
elections and submissions are the first to bisect, and then those to the listener.

Reading the code found one way to such a delay: a gateway refuses a voucher for 10 s after it has answered for it, and a phone always
draws the nearest gateway, so a lost answer costs 10 s. That cannot explain the first of the two, and it is not fixed.

The unscaled workloads were not run again.

## Wrong guesses

- **That pacing links and replays was the cure.** Messages for fanouts are the event loop's largest item after a heal, but the
  registry stalled for reasons of its own. Hashing the offenders' nullifiers takes another 17% of the relays' CPU time then, and was left.
- **That the slow verification queue was RSA.** The arithmetic was under 1% of the profile.
- **That a longer retry delay is free.** It was first set to 500 ms, which made each refusal by the lease cost more. It is 200 ms.

## With cells

One run of `starved-partition.toml` at `07edcdd`, on 32 vCPUs with IFMA beside other tests, **still broke P1**: 710 of 2,757
registrations were late, and the slowest took 11.8 s. The count is higher than before because all requests of the partition share
one relay's delay: the 20 that were printed took 10.6 or 11.1 s, all at relay 19. The generator lagged by at most 0.2 s. The
delay was not traced. 768 of 99,235 messages were still pending at the end of the drain.

## After a heal

Runs of `starved-partition.toml` with debug logs and a temporary timer at each stage found three causes. Other work left their relays
0.1 to 0.3 cores, so they measure no gain. Which of the three made the run above late is not known.

| What the trace showed | Change |
|---|---|
| The two replicas that were cut off complained about the leader throughout. At the heal that deposed it, and no checkpoint came for about 4 s | Only a leader whose heartbeats arrive gets a complaint |
| Connections took 12 s at the median. A phone dialed another relay every 400 ms, and started another such series every 2.5 s | One series at a time, whose delay grows with the dials in progress |
| The followers deposed a slow leader, and then elected none for 26 s. A vote counts for only 1 s | A deposition needs a majority that answers within 500 ms |

On an idle machine of 32 vCPUs, no run then violated anything. The old version was not run again there.

| Changes | Slowest registration, s | Slowest removal, s |
|---|---|---|
| The first, and deadlines in place of the relay's tick | 6.8; 7.3 | 6.7; 7.9 |
| All three, and flow control (`2da0241`) | 9.2; 7.1; 6.3 | 9.9; 7.1; 6.2 |

In the run with 9.2 s the vCPUs waited 85 s for their host, against 1 to 24 s in the others. The last two changes show no gain at
0.4 cores. The first row's stages, from the heal:

| Stage | Seconds |
|---|---|
| All links are up | 0.2 |
| Every relay has the missed checkpoints | 1.1 to 1.6 |
| A phone connects, median and maximum | 0.3, 2.0 |
| Its request commits, median and maximum | 0.9 to 1.4, 2.1 |
| Its checkpoint is signed, median and maximum | 0.7, 2.0 |
| The last request of the partition is answered, in all | 5.3 and 6.3 |
| The last relay admits a probe's proof, after that | 1.5 and 1.0 |

**The aim of 5 s is missed.** The event loops of the relays that were cut off are always runnable then, and get 0.3 cores. Every hop and
every step of a handshake waits for a round, in which inputs, timers and sockets take similar shares. With about 0.1 cores for each
relay, connections still timed out after 10 s, so P1 does not hold at any load.
