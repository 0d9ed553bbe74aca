# Getting a wake-up from the sender to a gateway

## The problem

Nine of ten phones are suspended. A message has to reach their vendor's gateway within a second, although one relay lies, relays must
not learn whom it wakes, and the gateway must not learn its tag or which devices share it. The proposal attached tokens of 80 bytes to the
envelope, stored them with it, and had two stores forward them. An envelope crosses about 24 links.

Except where a run is named, the options below were compared by reasoning and arithmetic, and only the chosen one was built.

## Where tokens travel

| Option | Verdict |
|---|---|
| In the envelope everywhere | The evening's mix has about six tokens a message, or 460 bytes. That is more than a short text, on every delivery, read and repair. |
| In the log, removed on each read | Every read path decodes and encodes. A short text with 64 tokens takes 5 KB for a week, outside the disk's size classes. A gateway key that leaks opens a week of tokens beside their tags. |
| **Only in `Publish` and `Write`, and for 30 s in the stores' memory** | Chosen. The signal covers a 16-byte hash, which is all that logs and readers have. |

Logs keep their format, and an envelope without tokens keeps its signal. The price is that a backfill brings no tokens. So a
backfilling store asks the others to dispatch, which costs up to five copies instead of two and transfers nothing that needs a check.

The first draft asked once. A liar that is coordinator and first store defeats that: it lets the second store backfill while no honest
store has the tokens, and only then writes to the others. The request is now repeated every 10 s until the freeze. The same
schedule showed that a write must record its tokens even if the message is already on disk.

## Who dispatches

The entry store and the attester get the write first, but the coordinator names them, and a liar can name itself and a store that it never
writes to. The first two working stores in the group's order depend on nobody's choice. They cost up to one more hop.

Forwarders come from opposite halves of the roster and from outside the stores. Without the halves, both copies could meet one liar.
Without the exclusion, a lying store could be the other's forwarder. There is no acknowledgement from forwarder to store: it would double the frames
and a liar can send it. A store instead [repeats the tokens of a forwarder that has failed](bugs/token-lost-with-its-forwarders.md).

## Batching

| Option | Verdict |
|---|---|
| One forwarder for a store's batch | A store has about three messages in 50 ms. The intersection of the two copies' batches shows the gateway each message. |
| A few forwarders for each store and epoch | The pairs of forwarders identify the group of stores. |
| A forwarder in the store's region | Faster, but it tells the gateway the stores' regions. |
| **A forwarder for each token, which batches for 50 ms** | Chosen. Among 1,000 relays each sends and receives about 350 small frames a second, and a gateway gets 20,000 batches. |

A gateway serves the relays in turn, but that alone does not stop a liar, which can use every honest forwarder's turn. A forwarder therefore
takes from each store only its share of 16,000 tokens a second.

## Several gateways

A token that names its gateway gives a small vendor's chats a mark that lasts across epochs. A name that only the forwarder can read needs the
sender to choose the forwarders, two more key agreements, and has no failover. So every gateway gets every token, and the list has at most eight.
A small vendor pays for the whole network's tokens. That is the design's weakest point.

## Counts

The proposal had 0, 2, 8 and 32. All direct texts must have one count, and 2 never wakes a third device. With 4, direct texts also look like
small groups. The evening's large groups have 35 devices, so the top is 64. A larger group takes further silent messages, because a list at the
gateway would show it the group. The largest text with 64 tokens then exceeded the limit of a request, which a review of the size limits found. The
test on a devnet failed until the limit rose from 68 to 72 KiB.

## Runs

`evening.toml` cut down to 20 relays, 600 online and 3,000 suspended phones and 30 messages/s for 90 s, without joins and reconnections, with the
world's round trips and simulated proofs. All processes shared three cores of a busy AMD EPYC. One run each, of 1,310 samples.

| From the send until the gateway emits the push | p50 | p99 | Maximum |
|---|---|---|---|
| No faults | 496 ms | 802 ms | 1,056 ms |
| No faults, in a debug build of a later commit | 496 ms | 885 ms | 1,286 ms |
| A liar, two relays killed for 20 s, two paused for 15 s | 515 ms | 893 ms | 4,435 ms |

The liar was one of the killed relays. Delivery to online phones had a p99 of 618, 729 and 1,031 ms. The first run had its drain cut to 40 s, and ended with one
delivery to an online phone outstanding. The others broke no promise. The relays' CPU time for tokens was not measured by itself.
