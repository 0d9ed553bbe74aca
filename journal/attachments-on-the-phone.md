# Attachments on the phone

**Problem.** Sent as chunks of 64 KiB, a photo of 3 MB took 110 s and a video of 20 MB 949 s, and a text waited behind them. Relays now store a part of
512 KiB for one id. The phone has to move those parts without delaying texts, linking its epochs or ever saving a wrong file.

Unless a figure is given, the options below were only reasoned about.

## How the descriptor travels

| Option | Objection |
|---|---|
| A silent item beside an empty text | Items are applied, not kept. The history, the copies for other devices and the erasure would each need a second column. |
| A flag on the text | The same flag in five tables and formats |
| **The text's payload, after a magic number** | An app that ignores files shows binary data |

Contacts, copies, pushes and forwarding then needed no change. Two things did. `send_file` returns the message's id before the parts' names exist, and that id is a MAC of
the payload. And a restored backup uploads again, to other stores, so its payload differs and would arrive twice. Both now use only the descriptor's header.
That alone would let any reader resend the header with false locations, and a catch-up, which reads the newest epoch first, would keep the false one. So the header names a
signing key of this file, and the locations are signed.

An upload stays out of the outbox until it has ended. In the outbox it would have kept its position in the chat, but later texts would have waited for it.
A stopped upload was first reported as `Rejected`, which is wrong while a copy of the home can send it. It now leaves a tombstone like a cancelled text.

## The source and the result

A copy of the file in the home would double its disk use and outlive a deletion. The home keeps a hash per part instead, which takes 42 ms for 100 MB, and checks each part that it reads.
The header has the hash of those hashes, so a sender cannot give two readers different files through different shards either.

After a restart, open parts take new ids. Saving their certificates would have saved two ids per crash. A download reads its saved parts back, one per pass, and fetches those that differ.

## Ids

The first rule was that parts leave four ids. The fifth text of a minute then waited up to 55 s behind a video. For 90 s after a text, parts now take only ten ids until the epoch's
last 12 s. A file of up to 5 MB is not slowed by that.

## The uplink

The phone sends another shard while those in flight take under a round trip and 200 ms, and none while a text is younger than 3 s. These are 48 texts each, in virtual time,
on a link of 5 Mbit/s with one queue and a round trip of 50 ms, from `send` to the acceptance:

| Text | No upload, median and maximum | During an upload | With the window below |
|---|---|---|---|
| Not prepared | 400, 440 ms | 400, 720 ms | 400, 640 ms |
| Prepared | 140, 140 ms | 340, 420 ms | 280, 360 ms |

So the uploader's own prepared texts wait 200 ms for shards that are in the buffers already. A window of 40 ms that subtracts the proxy's progress reports gained only 60 ms. It was dropped, because
a real proxy's report stands for 8 KiB or more, so the phone would undercount. Smaller frames would be needed.

## Pools

Each draw takes unused relays until the epoch has its share of them, and then stays among those. That needs no stored state. The rules for owners and providers go first: among 30 relays
of six providers, some files of three epochs share a store, and that is reported.

## Results

On a devnet of 20 relays, on four cores of a loaded EPYC machine, from the call until the receiver has saved the file. The receiver starts at the message.

| Link, with 50 ms round trip | Size | Message | File | Goal |
|---|---|---|---|---|
| 5 Mbit/s up, 25 down | 200 KB | 1.3 to 1.4 s | 1.6 to 1.8 s | 3 s |
| | 3 MB | 10.7 to 11.0 s | 12.0 to 12.2 s | 15 s |
| | 20 MB | 130 to 131 s | 138 s | 150 s |

These are three, three and two runs of `measure_file_transfers` in the test profile, at ff6137d1 and 13344e07. Each starts 1 s into an epoch. In virtual time that was the worst of eight
starts for 20 MB, whose message came after 96 to 131 s. With only 5 Mbit/s down, 3 MB take 14.9 s in virtual time.

| Loopback, at 001f5f79 | 1 KB | 100 MB: message, and download | Peak memory |
|---|---|---|---|
| Library, test profile | 1.5 s | 661 s, 25 s | |
| Python, release | 0.3 to 0.7 s | 706 s, 25 s | 97 MB for both clients, 85 MB before the large file |
| `send` and `listen`, release | 0.6 to 0.8 s and 0.4 to 2.3 s | 700 s, 26 s | 92 and 38 MB |

The upload of 100 MB is the quota: 191 parts in 12 epochs. The download was the gap. Twenty relays have too few pools, so nearly every read took a second hop, and each of six
parts at a time waited for the longest of five delays. With one delay per part and 24 parts at a time, three alternating runs took 11.0 to 11.3 s instead of 25.0 to 25.6 s.
That is 73 Mbit/s, near the 80 that a proxy of 100 Mbit/s gives to shards.

Sixty seeds of `file_arrives_intact_through_random_faults` delivered every file of six parts, with 6 to 12 certificate requests.

## Mistakes

- A download judged expiry by the checkpoint of the texts' connections, which an idle phone does not refresh for minutes. With silent stores it stayed pending.
- The transfer proxy was drawn without regard to the chat, and a reader's to all parts but the first. [Both leaked](transfer-proxies.md).
- A file for an invited contact was uploaded at once, and could expire while its message waited for the acceptance.
- A wrongly encoded file counted as a local failure, which leaves its message unread. Any sender could have stopped `listen --download-dir` for good.
