# Slow links and sleeping phones

## Problem

A 60 KB message over 8 KB/s was still queued after 80 s and ten times its size. Its upload takes 8 s, but a hedge left after
0.5 s and shared the link, and the probes behind both timed out. At a round trip of 2.2 s the three round trips of a dial
exceeded its 6 s. A sleep of over 2 s closed every connection before the frame that had woken the phone was read.

## Options for an upload

A download shows its progress below TLS. An upload disappears into buffers. Only the last option was built.

| Option | Objection |
|---|---|
| A timeout by size alone | A paused proxy would cost every large message 30 s. |
| The socket's unacknowledged bytes | Not available through a `Dialer`, and wrong behind any TCP proxy. |
| Compare with the standby's probe | It answers at once if each connection has its own queue. |
| The proxy acknowledges parts of a frame | A new frame, and work for the relay on its hottest path. |
| A probe before the upload and one after it | Chosen. A paused proxy fails the first as fast as before. One that stops in between costs up to 60 s. |

## Results

Real relays on loopback, a busy machine, a dialer with one unlimited queue in each direction, one run each. The time to acceptance
includes the download of the phone's own message, behind which the receipts wait.

| Link | Register | Catch up | 60 KB accepted | Bytes sent |
|---|---|---|---|---|
| 8 KB/s, 50 ms | 0.7 s | 1.0 s | 17.1 s | 68 KB |
| Fast, 2.2 s | 8.9 s | 11.4 s | 4.7 s | 68 KB |
| 8 KB/s, 2.2 s | 10.1 s | 11.5 s | 21.4 s | 69 KB |

## Catch-up of large messages

A store's first message is invisible to the phone until it has reached the proxy. If that takes over 700 ms, the next wave starts, and
both reads then downloaded the same pages. A read that has delivered a duplicate now pauses until the others end or stall. With scripted
relays, 108 messages of 64 KiB over 1 Mbit/s took 7.2 MB; after one stall of 2 s they took 9.3 MB before, and 7.7 MB now. After 5 s all seven
stores have been asked, and both versions take 9.0 MB.

On nine real relays and a busy machine, with every connection limited to 1 Mbit/s, those messages need 57 s of the link:

| Reader | Before | Now |
|---|---|---|
| One phone, after the seal, one run | 63 s | 83 s |
| Six phones at once, three of each version: messages after 130 s | 108, 71, 46 | 107, 106, 86 |
| One phone, before the seal | 84 messages after 130 s, with 117 MB between all sockets | Not run |

These runs are too few to show a gain. The last row was left to [flow control](flow-control.md). By the source, a fanout asks another store for the same messages after 500 ms, while a
page takes 2 s on such links, so all seven stores send each page.

## What failed first

- The first probe shares a TLS record with the upload. Records of 1,400 bytes and 250 ms for a packet still sent 136 KB in
  two of two runs at 8 KB/s, which the scripted link, without records, did not show. 1,200 bytes and 500 ms did in none of three.
- Twelve large messages took 15 uploads. Three were abandoned when their epoch closed, with the acceptance already in the queue.
  Extending every attempt was worse, 7 accepted instead of 11, because some then left for a closed epoch. Only open requests wait.
- After a wake the phone cancelled subscriptions by a clock that it had not checked, and lost the frame again. It now does nothing
  that depends on the time until one proxy has reported it, which costs one view of about 560 bytes per wake.

A registration at 2.2 s still opens 31 connections, because its hedges start before any round trip is known.
