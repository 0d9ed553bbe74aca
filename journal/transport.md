# Transport and runtime

## Problem

A relay holds up to 400 links and thousands of phones, often on one core, and most frames are a few hundred bytes. The
cost per frame and the memory per idle connection matter more than throughput.

## Choices

None of the alternatives here was built; the reasons are arguments, not measurements.

| Choice | Alternative | Why |
|---|---|---|
| TLS 1.3 over TCP, with raw public keys | QUIC | The design's earlier trial had QUIC at about 2.3 times the CPU and 4 times the memory per connection for small messages |
| A decoder that reads into a stack buffer, and frees its own between frames | `tokio_util::codec` | Its length-delimited codec reserves the claimed length, and each connection keeps its buffers |
| The core and all sockets on one thread | A multi-threaded runtime | A frame is read, handled and answered without a thread switch, and the frames of one burst leave in one write per connection |
| Either relay dials, and the lower id picks among duplicates | Only the lower id dials | A flooded or restarted relay then depends on nobody getting through its listener |
| A full send queue closes the connection | Dropping frames | Roles can rely on a link having no gaps |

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
