# Transport and runtime

## Problem

A relay holds up to 400 links and thousands of phones, often on one core, and most frames are a few hundred bytes. The
cost per frame and the memory per idle connection matter more than throughput.

## Choices

None of the alternatives here was built; the reasons are arguments, not measurements.

| Choice | Alternative | Why |
|---|---|---|
| A decoder that reads into a stack buffer, and frees its own between frames | `tokio_util::codec` | Its length-delimited codec reserves the claimed length, and each connection keeps its buffers |
| The core and all sockets on one thread | A multi-threaded runtime | A frame is read, handled and answered without a thread switch, and the frames of one burst leave in one write per connection |
| Either relay dials, and the lower id picks among duplicates | Only the lower id dials | A flooded or restarted relay then depends on nobody getting through its listener |
| A full send queue closes the connection | Dropping frames | Roles can rely on a link having no gaps |

## TCP on real paths

With the round trips applied to packets instead of above the sockets, p99 on 20 relays rose from about 630 to 720 ms, and to
900 ms with 1% loss. We took one hop apart: two network namespaces on Linux 7.3, joined by a TUN forwarder that delays and drops
packets, at an MTU of 1,500, on a busy machine. Frames of 300 to 1,400 bytes, and 1% of 17 KB, left at random times in both
directions: 80 per second on a *busy* link and one on a *quiet* one. Each cell is one run of 50 or 100 s with 9,000 to 57,000 frames, and
gives the delay beyond propagation, in ms, at a round trip of 150 ms.

| Sender | Busy, p99 | Quiet, 17 KB, p50 | 1% loss: busy, p99 | 1% loss: quiet, p99.5 |
|---|---|---|---|---|
| CUBIC, the usual default | 7 | 151 | 1,645 | 377 |
| CUBIC, no slow start after idle | 5 | 151 | 3,252 | 385 |
| BBR, this kernel's default | 86 | 49 | 189 | 376 |
| BBR, no slow start after idle | 114 | 49 | 195 | 379 |
| BBR, minimum RTO of 50 ms | 79 | 48 | 192 | 225 |
| **The same, restarted every 5 s** | **3** | **27** | **180** | **213** |
| The same, minimum RTO of 20 ms | | 27 | | 183 |
| 50 ms again, and an empty frame 10 ms after the last | | 27 | | 196 |

- **BBR's PROBE_RTT** holds a connection to four packets every 10 s. That delayed 1.6% of a busy link's frames by over 20 ms without any
  loss, enough to set a p99. Selecting Reno and BBR again resets its timer and derives the pacing rate from the window. A link
  whose writes block is not restarted. With 60 links behind one 24 Mbit/s bottleneck at about 90% load, restarts gave a p99 of 18 ms
  against 20. Behind 18 Mbit/s, and restarted even then, they retransmitted 0.7 packets per 100 frames against 0.3.
- **CUBIC's window** falls below a busy link's traffic at 1% loss. At 0.1% it still matched restarted BBR (p99 83 and 82 ms).
- **A 17 KB frame** exceeds the initial window. That costs CUBIC a round trip, and BBR's pacing a part of one. One message in
  100 is that large, so it sits on the p99. An MTU of 60,000 hides both this and CUBIC's collapse (p99 191 ms).
- **Slow start after idle,** our first suspect, does nothing to BBR. With CUBIC and ten frames per second, turning it off took the large
  frames' p90 from 152 to 2 ms. On quiet links, most large frames of a run were their connection's first.
- **A minimum RTO of 20 ms** repeated 1.1 packets per 100 frames without any loss when the remote had default settings, against 0.1 for 50 ms.
  The empty frame doubles a quiet link's packets for 17 ms. We kept neither.

On 80 relays with real delays and no loss, p99 was 431 ms before these options, against 443 ms with injected delays: that
run no longer showed the gap. A later build with the options, and other changes, gave 423 and 424 ms.

What remains under loss is one round trip for the lost frame and all frames behind it: 16% of a busy link's frames wait for over 20 ms
at 1% loss. No socket option changes that. Unordered delivery or redundancy between relays would, and was not built.

### The simulator's loss model

Mean delay from loss in ms, at 1, 10 and 80 frames per second, with the chosen options. The old model charged each loss a round trip
plus 200 ms. The new one lets the next frame reveal the loss. We have not traced why it is up to a third low at ten frames per second. It
has no pacing and no congestion window.

| Round trip, loss | Linux | Old model | New model |
|---|---|---|---|
| 30 ms, 1% | 0.8, 1.5, 1.6 | 2.9, 5.9, 25 | 1.0, 1.1, 1.4 |
| 150 ms, 1% | 2.5, 6.7, 16.5 | 4.6, 10.8, 56 | 2.7, 5.0, 16.3 |
| 80 ms, 3% | 5.9, 11.3, 17.2 | 11.1, 26, 116 | 5.1, 7.5, 16.8 |

## QUIC for the phone's hop

Commit `dd4f746` has it: quinn 0.11 with the same raw public keys, and the same frames on one stream. Its `phone_hop` example echoes
frames of the peak's sizes over either transport. It was never connected to the relay's listener or the client. **TCP stays.**

Latencies are echo times through the forwarder, one run each: 15,000 echoes or more from 400 phones, or about 1,500 from 40 for a change of
network, which was a new port. Costs are the server's, for 2,000 phones on loopback in three alternating runs on a busy machine.

| | TCP | TCP, phone with the default RTO | QUIC |
|---|---|---|---|
| 50 ms, no loss: p99 / p99.9, ms | 80 / 89 | | 112 / 154 |
| 50 ms, 1% loss | 162 / 267 | 216 / 418 | 202 / 331 |
| 50 ms, 5% loss | 277 / 487 | 421 / 866 | 349 / 775 |
| 150 ms, 1% loss | 387 / 580 | 516 / 723 | 506 / 784 |
| 50 ms, 1% loss, no 17 KB frames | 162 / 265 | 225 / 408 | 222 / 532 |
| First echo on a new network, 1% loss: p50 / p99 | 155 / 1,172 | | 106 / 1,154 by redialing, 52 / 189 by migrating |
| CPU per echo, µs | 35 to 51 | | 77 to 82 |
| CPU per handshake, µs | 220 to 251 | | 456 to 545 |
| Memory per phone, KB | 11, and over 3 in the kernel | | 37 |
| Packets of 100 idle phones in 30 s | 0 | | 0 |

We expected QUIC to win under loss. A phone's frame is nearly always a tail, so the timeout decides, and QUIC only about ties with TCP's
default one. Today's phones have that default, because the option needs Linux 6.15. quinn's experimental BBR gained 11 to 15 ms at the p99.
The rest is argument:

- **Migration** is QUIC's clear gain: two round trips, besides the admission and the subscriptions, which were not timed. It tells the
  proxy that two addresses are one phone. A phone that shows its admission to the same proxy again tells it the same, but may choose another.
- **Idle wake-ups.** Linux's NAT forgets a UDP flow after 120 s, and a TCP connection after five days. Staying reachable would take over 30 wake-ups
  per hour, where an idle phone has 14.
- **Floods.** The kernel completes TCP handshakes, and drops SYNs when the relay is short of time. With QUIC, forged datagrams share one socket buffer
  with the members'. It would need Retry before any address is scored, and a kernel filter that knows valid connection ids.
- Networks that block UDP would still need TCP, so QUIC would be a second transport.

## What went wrong

- The member frame limit was 256 KiB, while the largest valid Read is 512 KiB. A compile-time assertion now ties the two.
- A failed bind returned while worker threads still held the data directory's lock. The test of the start errors caught
  it; listeners are now bound before any thread starts.
- Member connections were to last 23 hours, but the blocklist covers admission nullifiers only back to the previous
  hour. They now end at a random time in the second half of the next hour.

## Profile

One relay of nine, saturated, with the portable verifier (`perf record`, AMD EPYC virtual machine): proof thread 59%,
main thread 36% (of which 16 points in the kernel), disk threads 4%. No function of the transport or the runtime
reached 0.3%.
