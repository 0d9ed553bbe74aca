# Who gets the next id

With receipts and typing notices sent as messages, texts were 52 s late. Behind a video that was sent in chunks, a text in another chat waited 944 s.
The outbox was one queue in the order of sending, and the sender held its oldest 128 messages of each size class.

## The queue

| Option | Verdict |
|---|---|
| A turn number at `send`, as in start-time fair queuing | Not built. A chat that relays refuse keeps the lowest numbers, and in time fills the 128. |
| A message's position among its chat's pending ones | Built first. Of 20 ids, two backlogs got 13 and 7: once a message is accepted, its successor ties with the other chat's and is older. With proofs slower than a round trip, the younger chat would get none. |
| That position plus the chat's acceptances in the epoch | Chosen: 10 and 10 |

Each change of the outbox now lists all pending rows from a covering index. The index matters because the new columns lie behind the payload.

Turns do not help a text that arrives after the epoch's ids are gone. So large messages leave 4 ids, and a refused chat 10, until the epoch's last seconds.
Marking single messages as refused failed twice. After a final refusal the next of 200 messages took an id all the same, and after the refusals ended the marked ones still left 10 ids unused.
The mark is now the chat's, and its first acceptance clears it.

At 1 Mbit/s a text still took 1.35 to 2.85 s, because its reservation and its share each waited behind 128 KB of uploads. Starting no upload while it is under way gives 0.8 to 1.05 s.

## Silent items of apps

The library's own items take ids while over ten are free. For 30 items a minute that rule would spend them in the epoch's first 20 s, and typing notices would then expire for 40 s.
An app's items get three messages at once and one more every 7.5 s, and only while the free ids cover ten texts a minute for the rest of the epoch, plus two.

Reserving the ids 10 to 19 for silent messages would hold across any number of devices. It was dropped unbuilt, because devices start at random points of the ring of ids to avoid each other,
so texts would use half of those. Each of several devices gets five instead. With three devices that all send receipts, texts can wait.

## Cancellation

An id is bound before its reservation, and under overload a bound message can wait for minutes, which is when a user cancels. So the boundary is a separate mark, `has_left`, which is written just
before the share leaves. It costs an unprepared message one more commit, and a prepared one none. The same statement checks the row's revision, so another process needs no lock.

A replacement spares a bound message. Otherwise a key that is replaced faster than a reservation takes would burn all 20 ids and send nothing.

`SendState` gained no variant. Programs of 0.3.0 match it exhaustively, and no state such as "cancelled" would be true of a home whose backup can send the message. `StopReason` says what this home knows.

## Times of the calls

Release build of 13344e07, through Python, online on a devnet, homes on tmpfs (so without the cost of fsync), on a loaded machine. Medians of 20 calls, or of 2 to 5 in the last five rows, in ms. The Rust calls were not timed apart from the binding.

| Call | Empty outbox, 50 messages | 4,000 queued texts, 4,000 items, a million messages | 2,000 queued texts of 64 KiB |
|---|---|---|---|
| `send` | 0.5 | 1.5 | 4.1 |
| `send_with`, replacing | 0.7 | 2.2 | 4.3 |
| `send_silent`, replacing | 0.6 | 0.8 | 4.7 |
| `cancel_message` | 0.2 | 0.5 | 4.5 |
| `list_history`, 50 | 0.6 | 0.6 | 5.9 |
| `list_silent_items`, 100 | 1.0 | 0.8 | 0.7 |
| That and `mark_items_read` | 12 | 5.0 | 4.0 |
| `rotate_channel` | 8.8 | 48 | 123 |
| `archive_channel` and `join_channel` | 15 | 27 | 33 |
| `selkie history` | 27 | 35 | 87 |
| `selkie cancel` | 21 | 28 | 17 |
| `selkie channel rotate` | 46 | 119 | 205 |

A rotation rewrites each queued row of its channel, and the key file.
