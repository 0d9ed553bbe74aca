# Inboxes, and what receiving costs

A phone with 100 chats subscribed to 100 tags in every epoch, and read 100 for each epoch that it had missed. By the model that is 223 KB
an idle hour and 33 MB after a week. One inbox for all direct chats leaves 16 tags. But contacts know its tags, and until now a tag was the
right to read. All times are from one AMD EPYC machine that eight other builds shared, so they are noisy.

## Marking an inbox

Relays must tell an inbox from a channel, or an unsigned read would serve it. Stored channel tags use all 128 bits at random, and placement
is the first 64 modulo the number of groups.

| Option | Objection |
|---|---|
| Take one bit of the prefix from an activation epoch on | A channel's tag would depend on the directory, and on which side of a restore one is. Inboxes would not work until that epoch. Padding would have to avoid the bit. |
| A marker of 24 or 32 bits within the prefix | 24 bits hit one of a phone's channels every two years. With 32, a contact finds another key with the same prefix in 2^32 tries. |
| **A 65th bit, set if the tag ends in `inbox v1`** | An inbox's tag has only 64 bits of hash. |

The third leaves channels and padding as they are. The bit is the top one of an entry's offset, and a second record version in the log, so files of 0.3.0
need no migration. `TagPrefix::decode_list` cannot set it, so each path that takes prefixes from the wire was closed without being touched. The hash covers
the epoch, so a search of 2^64 keys buys the ciphertexts of one inbox in one epoch. A witness now learns the inbox's whole tag, and can write noise under it.

Checking phones alone would have been wrong: any relay may register, list and fetch, so a contact who runs one would have seen every epoch instead of 1%.
The fanout therefore passes on the phone's signature, which names the fanout. A fetch needs it too, because a validator knows message ids and could try them
against a prefix. Custodians are exempt. Verifying only when a prefix has messages would save most of the 11 verifications per phone and epoch, but its timing
tells the asker whether there are any, and all of them cost 0.01 cores.

| Operation | Each | A week |
|---|---|---|
| Tag from the key (fixed base) | 26 µs | 0.27 s |
| Tag from the address | 49 µs | Only a sender needs it |
| Signature, with its key | 42 µs | 0.85 s for two stores |
| Verification | 47 µs | 0.95 s, over all stores |

## A week's return

Each epoch of an inbox takes two requests of its own, of 244 bytes with their answers: 4.9 MB a week. The signature and its key are 96 of those.

- Recovering the key from the signature would save 0.65 MB, but drops the key from the challenge, among keys whose ratios every contact knows. Not built.
- A MAC from a key agreement would save 1 MB, but a fanout could not show it to the stores. Not built.
- Using the blinded key as HPKE's ephemeral key would save 0.65 MB, and show the tag to the proxy. Rejected.

The bytes came from the groups instead. Among 1,000 relays a store has about one of a phone's prefixes in an epoch, so `EpochQuery` spent 9 bytes on each
prefix of 8. Steps and a bitmap spend 1.1. By arithmetic that is 2.4 MB of a week, without which it would miss its 10 MB.

| `costs::`, virtual time, modelled relays | Bytes | Reads | Caught up after, median and worst of 30 | CPU |
|---|---|---|---|---|
| Idle hour | 55,883 | 0 | | 117 ms |
| 1 minute | 18,777 at most | | 0.47 s, 0.74 s | |
| 15 minutes | 62,479 | 306 | 0.65 s, 1.0 s | 38 ms |
| 8 hours | 481,329 | 1,488 | 1.41 s, 1.73 s | 334 ms |
| 7 days | 8,676,200 | 21,191 | 9.7 s, one run | 4 s, mostly X25519 and Ed25519 |

Three things in catch-up assumed a few hundred requests. Every pass visited all batches, so an inbox's reads wait in a plain list. Drawing a second hop ranked all
relays, so a region's relays take turns. Each complete gap was a commit, so 256 share one. 64 open reads would need twelve round trips for the first wave of eight hours.
512 full pages would overflow the proxy's queue, so the window grows only with small, fast answers.

A second inbox in a week's return exceeds one proxy's burst of 24,000 reads. The phone then takes its other proxy: nine real relays 50 ms away serve one inbox's week in 3 s
of virtual time, and two in 6 s. Once every proxy's burst is used up, each allows 20 reads a second. That was not measured.

A backlog of 110 MB in messages of 65 KB raised the process by 14 MB, and one of 28 MB by 9 MB, in `selkie-sim catch-up` on five relays. The driver's queue could still
hold 256 such messages if the disk were slower than the network. It is now limited to 1 MiB a connection, which changed nothing measurable on loopback.

## A relay

`many_phones` gives one real relay the subscriptions, registrations, listings, reads and writes of 1.1 million phones among 1,000 relays. Only the hubs' relays
are fanouts, each in every second epoch, so it has 5,000 phones at a time and not 1,100. The expected hot spot, the accounting per store and tag, hardly showed in the profile.
The real one was a scan: among 1,000 relays two are always unreachable, so every 3 s the fanout sorted its 85,000 prefixes.

| Three alternating runs | Before | After |
|---|---|---|
| Cores | 0.165, 0.224, 0.185 | 0.134, 0.171, 0.144 |
| Memory, MB | 99, 98, 98 | 77, 78, 78 |
| Longest round, ms | 114, 227, 127 | 21, 30, 21 |
| A round every 3 s, ms | 45 to 70 | None |
| A new link, ms | 19, 21, 25 | 4 |

Polls, new links and listings now decide once per group of stores. Up to 16 short reads share a task. These were measured only together. What remains is mostly
one decryption for each of 640 requests a second, and signatures. A fanout needs 600 registrations at a mean store and had 1,048 at each, which a relay with twice the
weight would have exceeded. The share is now at least 2,048, and grows with the store's seats.

`one-relay-of-evening.toml` ran with real processes, all on three cores. Its 5,500 phones saturated them, with a generator lag of 8 s, so that run's latencies mean nothing.

| Phones per relay | Busiest relay | Memory | Catch-up p99 | Promises |
|---|---|---|---|---|
| 1,100, saturated | 0.32 cores | 153 MB | | Kept |
| 440 | 0.23 cores | 90 MB | 1.6 s | Kept |

Neither shows that a relay with 1,000 links stays within half a core. That takes a run at full size.
