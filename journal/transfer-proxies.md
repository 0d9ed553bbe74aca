# Which relays carry shards

**Problem.** A transfer proxy sees the phone's address and the times of its shards. It was drawn without regard to the chat, so among 20 relays 7 were stores of the file's message,
8 its validators and 10 possible fanouts. The message follows the last receipt at once. A reader's proxy avoided only the first part's stores.

Options without a figure were only reasoned about.

## Senders

| Option | Verdict |
|---|---|
| One link per epoch, outside the stores of all pending files (d38d33ff) | It left validators and fanouts, and files to three chats can leave no relay. It was reverted for [the texts' p99](#texts-beside-files). |
| A random delay before every file's message | 200 KB must arrive in 3 s, and a quiet relay matches across that |
| A proxy outside the cell of an id that is set aside | Four candidates among 20 relays, and more state |
| Each part takes a link without a conflict, and the message an id outside that proxy's cells | Chosen |

Fanouts are one half of the relays, so the proxy comes from the other. The halves swap with the epoch, and no relay is safe in both. The message therefore keeps the epoch of its
last part for up to 10 s after that ends, with an id that is prepared when that part starts. If that fails, it waits 10 to 30 s. Waiting for the next safe epoch would take up to a minute.

The choice of an id may depend on this proxy, unlike on the texts' proxies, because it is drawn for one epoch. Parts leave the last id outside its cells.

## Readers

The estimate had been a new proxy for every second part. But a file's parts share a pool of stores, so one relay outside that serves them all. Only a file that covers every working
relay needs several, and each is drawn outside the most of the next 24 parts. All links share one window of reads, and take turns at uploading.

Without a limit on that avoidance, [a sender could choose the proxy](bugs/sender-chooses-readers-proxy.md). It now ends where it would leave under a quarter of the weight.

## Texts beside files

With uploads on half of the relays, `files_raise_the_p99_of_texts_by_at_most_a_tenth` gave 625 ms against a limit of 623. We attributed each small frame's wait to the frames ahead of it.
Every wait of 60 ms or more was in a downlink, behind uploads and the fragments of reads. Each store sends at an eighth of the proxy's bandwidth, so two parts' stores exceed it, and
a photo's shard fits into the first window. The uplinks had 9,900 waits of 15 to 30 ms behind whole shards for phones.

These runs have 30 relays of 20 Mbit/s and four times the files, in virtual time, with seeds 1 and 2. Without files, seed 1 gives 567 ms. The last column counts the first 14 s.

| Change | p99, ms | Mean, ms | Waits of 60 ms or more | MB fetched |
|---|---|---|---|---|
| None | 625, 611 | 326, 323 | 2,857, 3,403 | 96, 104 |
| Only: the proxy forwards reads within 60% of its downlink | 592, 596 | 316, 312 | 1,152, 480 | 90, 86 |
| Only: replies to phones in pieces, and bursts of 10 ms instead of 20 | 605, 597 | 311, 311 | 1,697, 2,656 | 101, 103 |
| Both, and uploaders learn their rate before their first shard ends (chosen) | 581, 589 | 304, 303 | 517, 97 | 93, 90 |
| The same with 40% | 576, 577 | 298, 298 | 0, 0 | 65, 64 |

The proxy cannot see a read's size, so it charges the mean of its recent replies. One download through a proxy of 100 Mbit/s now has a ceiling of 60 Mbit/s instead of 80.

These are the rises of the p99 at 030e30ab, in percent, by seed:

| Relays and files | Before | After |
|---|---|---|
| 20 Mbit/s, 1× | | 1, 1, 1 |
| 20 Mbit/s, 4× | | 3, 5, 6 |
| Unequal, 1× | | 0, 4, 3 |
| Unequal, 4× | 5, 9, 8, 22, 10, 2, 2, 2 | 3, 12, 10, 37, 7, 1, 1, 1 |

So the last case has not improved, and its worst seed is worse. A tenth of its relays declare ten times their bandwidth, and every budget follows the declaration. Uploads now use half of the
relays at a time, which probably loads such a relay more. A proxy that only reads has no signal of its own congestion, which is the next thing to build.

We then counted the small frames that waited 60 ms or more, by link, in the first 12 s. With seed 4 one relay has nearly all: it has 20 Mbit/s, declares 200, and is never marked.

| Seed 4, that relay | Waits | Longest, ms | MB between relays | MB from or to phones |
|---|---|---|---|---|
| Downlink | 1,190 | 186 | 7.3 | 8.5 |
| Uplink | 585 | 127 | 11.5 | 3.7 |

Its links are only half full on average, so the waits come from bursts that its budgets allow at up to eight times the real rate. With seed 2, a relay of the same kind has 836 of the 914 waits
on the links with over 20. Uploads are over half of the first one's downlink, so pacing reads alone would not suffice. The budgets need a measured rate.
