# A file's sender could choose the transfer proxy of its readers

**Found by** a model's review, and confirmed with a test among 40 relays: 8 of 8 forged files led the reader to the intended relay. A second review found the last two causes.
A sender that runs that relay sees the address of each phone that begins the download. The parts need not exist.

| Cause | Measured | Fix |
|---|---|---|
| A reader drew its proxy outside the stores of all parts, and the 201 parts of a descriptor can name 2,010 relays. | 8 of 8 files | Stores count only while they leave a quarter of the roster's weight, for the whole file and for the parts that a new link looks ahead to. |
| Rosters of fewer than 20 relays were exempt from that limit. | 8 of 8 among 19 | No exemption. A reader asks a proxy that is also a store last. |
| A proxy had to be none of a part's stores and none of its pending successors. The name decides those, and the twenty can be all relays but one. | 6 proxies for one part among 20 | Only the named stores count. A read that is due at the proxy itself takes one further link. |
| Ten unanswered reads in a row replaced the proxy, and so did 32 refusals. Dead stores thus led the phone through the roster, and interrupted its uploads. | 11 proxies of 16 in 55 s | Failed reads replace at most two proxies in an epoch. |

**Cost.** Among 11 to 13 equal relays, one part leaves less than a quarter, so its reader's proxy is usually one of its stores, as among ten. That relay gets no read while five others deliver,
but sees which stores are asked. If three proxies in a row reach no store, a download waits for the next epoch.

**Rejected.**

- A half instead of a quarter is safer by a factor of two, but an honest file of 3 MB covers more than that among 20 relays.
- A proxy that ignores the descriptor, with a second hop for each part that it stores, leaves the sender no influence. Among 20 relays, half of all shards would cross a further link,
  and a store would carry the reads of its own part, which the privacy page rules out.

**What remains.** No draw is certain, but each can favor one relay up to fourfold, or more if ten relays have over three quarters of the weight. Every epoch with a pending download has a draw, and a file that covers the roster causes several.
A sender who keeps sending files therefore meets its own relay in the end, as it would without any influence. Only a proxy that never changes prevents that, and the stores could follow such a proxy.

**Tests:** `sender_cannot_choose_the_proxy_of_a_reader`, the same `_in_a_small_roster`, and `attachments/reader_proxies.rs`, whose `known_issue_` test shows the remaining bias.
