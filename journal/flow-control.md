# Flow control between relays

## Problem

Saturated links collapsed: [nine relays at 1 Mbit/s](fault-check.md#the-failure-congestion-collapse-at-1-mbits), and
[80 behind a full tunnel](message-path.md#beyond-the-peak). We reproduced it twice.

- **Model.** `Bottlenecks` in `crates/selkie-dst/tests/failover` gives each relay one unlimited queue in each direction, under
  world latencies. It has no loss and no packet headers. Channels have four subscribers.
- **Real.** A split `selkie-sim` run of nine relays, each in its own network namespace with `tbf` in both directions and no added
  latency. Dev profile, simulated proofs, a busy 32-vCPU machine, one run for each figure.

Counting bytes by frame kind in the model showed two collapses:

| Load | Where the bytes went |
|---|---|
| One 64 KiB message at 1 Mbit/s | 37 to 80 writes for 7, 28 to 43 pushes for 4, and 7 to 11 uploads for 1. Pongs waited up to 7 s behind them, so live peers counted as unreachable. |
| Mostly texts, above the capacity | **Handoffs,** which we had not suspected, were the largest kind: 15.6 MB, against 4.0 MB of writes. Late certificates made every share look uncertified, and each page was repeated after 3 s. Then came phones' retries and hedged vote requests. |

## Options

Only the last was built. The objections are arguments.

| Option | Objection |
|---|---|
| Longer timeouts by payload size | Slows failover on fast links, and leaves control frames behind the payloads. |
| Smaller socket buffers, and a backlog signal from the runtime | Sees no queue in a router or at the receiver, and the harness would test a model of it. |
| One window for the whole relay | A peer that withholds acknowledgements stalls all links. |
| A window for every frame | Most packets carry one small frame, so acknowledgements would nearly double them. |
| A window for each link's large frames, in the core; admission control for small ones | Chosen. |

The parts:

1. **Windows** (`flow/`). Frames of 4 KiB or more wait in the relay, and leave whole if they fit a window that aims at 150 ms of queue.
   Otherwise they leave in fragments. Other frames overtake them, and cancelled ones are dropped.
2. **Notices** name what is queued. They postpone the hedges of coordinators, fanouts, stores and phones.
3. **Corroboration.** A notice can be a lie, and a hedge is right if only one link is slow. Notices and longer timeouts therefore count
   only while a fifth of a relay's links, and at least two, have delayed frames or pongs (`Peers::are_links_slow`).
4. **Admission.** Coordinators then bound the large bytes under way, and start none while deliveries queue for 10 s at a third of their
   peers. Texts for a link with over 1 s of queue are refused as overload.

## Results

"Before" is `f1f8b4d`. Its model also let phones' downloads fill the queue without limit, which is now bounded as by TCP.

| Real, 1 Mbit/s | Before | After |
|---|---|---|
| 4 messages/s for 120 s, one in 15 of 64 KiB, six subscribers: accepted 60 s later | 65 of 464 | All |
| Slowest registration; bytes sent | 58.6 s; 210 MB | 3.5 s; 133 MB |
| 100 texts/s for 40 s, two subscribers: accepted 130 s later | 409 of 3,981 | All, at 33 to 48 per second after the first 15 s |
| Slowest registration | 84.7 s | 8.5 s |

| Model, nine relays: messages delivered, and the longest queue | Before | After |
|---|---|---|
| 1 Mbit/s, 100 texts/s (2.4 times the capacity), in 60 s | 132; 8.8 s | 2,222; 1.4 s |
| 400 texts/s (10 times) | 80; 10.7 s | 1,860; 3.2 s |
| 60 of 4 KiB per second, in 100 s | 101; 11 s | 909; 0.9 s |
| 1 of 64 KiB per second for 100 s, in 240 s | 27; 18 s | All in 180 s; 1.1 s |
| 5 of 64 KiB per second (7 times), in 200 s | 4; 35 s | 68; 1.1 s |
| 10 Mbit/s, 50 of 64 KiB per second, in 120 s | 137; 7 s | 965; 0.8 s |
| Copies of a single 64 KiB message at 1 Mbit/s; about 20 at 100 Mbit/s | 100 to 165 | 19 to 23 |

A catch-up of 2.6 MB, for which the link needs 21 s, takes 31 to 34 s on six seeds. The model did not reproduce that collapse: it took 32
and 41 s before. On real relays it took 27 and 33 s at `c2fc0b5`, against 185 s.

The [independent check](fault-check.md)'s fault schedule at 1 Mbit/s failed at `085f4cc`, and in one of two runs at `c2fc0b5`: the backlog
outlasted its 180 s. At `5438bcb` it passed four of four runs, and drained in 117 to 138 s. The slowest delivery took 333 s.

**Fast links.** In the model, 80 relays at 100 Mbit/s carried 120 messages/s, one in 20 of 16 KB, with the windows on and off, on three
seeds. From the second 20 s on, p99 was 401 to 405 ms against 400 to 405, for 0.1% more bytes. In the first 20 s, while the windows grow,
it was 408 to 415 ms. A relay's first 64 KiB message takes about 300 ms longer. CPU time was not compared.

## What each step gained

| Step | Measure | From | To |
|---|---|---|---|
| Windows, notices and the coordinator's byte window | Model, 20 messages/s, one in 15 large: delivered of 1,200 | 338 | 1,187 |
| Slow pongs lengthen hedges and handoffs, and the smallest windows shrink | Model, 24 relays at 100 KB/s, 100 texts/s: of 2,000 | 736 | 2,000 |
| The same | 300 texts/s: of 6,000, in 32 s | 322 | 795 |
| Refusals for backlogged links, and stores chosen by their queues | The same | 795 | 2,113 |
| Eight fragments in a window, not two, and a target of 150 ms, not 100 | Catch-up | 49 to 50 s | 38 to 40 s |
| A fetch releases only its own claims | Catch-up, the worst of six seeds | 73 s | 54 s |
| It claims only what its response can hold | The same | 54 s | 36 s |
| A byte window that aims at 3 s, not 8, and a coordinator that counts its own queues | Longest queue at 10 Mbit/s | 15 s | 1.1 s |
| The attester's copy follows the entry store's | Bytes for 40 large messages and 160 texts, six seeds | 62 to 71 MB | 60 to 62 MB |
| A write stands in for the push to the same relay | The same | 60 to 66 MB | 52 to 55 MB |
| Pongs get 4 s on slow links, not 2; then a least window of 6 KB, not 12 | Real: requests that ended as unreachable | 104 | 62; 42 |
| Repair fetches from all sources at once while responses queue | Old texts beside an overload, four seeds | 100 s or more | 50 to 75 s |

The wait for queued deliveries and notices of 8 s instead of 3 showed no gain in the model. They answer a real run under faults, whose
relays queued up to 4.5 MB and replicated 66 large messages about 107 times.

## What failed

- Subtracting an acknowledgement's own queueing gained 1 to 2 s of catch-up. The window had been held down by its fragments' size.
- A cap of 384 KB in flight still let a link that had just become slow queue for 8 s. An idle link now restarts at 136 KB.
- A byte window of one message left the links half idle at the end of a backlog: a real run under faults drained in 175 s.
- Refusing large messages that would outlast their epoch saved no bytes in the model, and took one seed from 90 to 123 s.
- Late votes first closed the windows faster on any link, and acknowledgements waited in the inbox. Both could have amplified a CPU
  overload, and were confined to slow links without a measurement.

## Misses

| Miss | Cause |
|---|---|
| Seven times the capacity in 64 KiB messages at 1 Mbit/s gets half of it | A refused message has already crossed two links, and 120 phones each offer one. |
| An overload of texts gets half of the capacity for 10 to 20 s, with up to 3 s of queue | Coordinators start with windows for fast links, and texts have no window on the link. |
| A real 64 KiB message took up to 50 s near the capacity | Each link's queue is first in, first out, and a subscription's texts wait behind its large messages. |
| Phones' downloads have no window | BBR took `tbf`'s burst for 175 to 580 Mbit/s, and such sockets retransmitted up to 28%. A proxy with many phones ends a backlog last. |
| While links are slow, a paused relay is detected after 4 s, and a liar can delay a large message by 60 s | By design |
| Tree data, merge pages and registry snapshots have no window | They must not wait behind large messages, and a link has one queue. |
