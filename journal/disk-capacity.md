# Disk capacity

## The problem

A store took everything until its budget was full, and then nothing until that data expired. At the peak a relay writes
43 GB a day, and the default budget was 20 GB. With 64 MB, a retention of 420 s and ten 64 KiB messages a second, nine
relays accepted nothing from second 115 to 495.

## Options

| Option | Verdict |
|---|---|
| A shorter retention for new messages | Not built. An epoch is one file and one claim of completeness, and an offline phone could not tell what it had missed. |
| Each store refuses by itself | Not built as the main rule. The message is certified and pushed by then, and backfill copies it from any store that took it, so a refusal saves no space and the retry delivers it again. It remains as a bound on a lying coordinator. |
| A fixed share of the disk for each class | Not built. It wastes the shares that nobody uses, and each share has its own cliff. |
| A leaky bucket per store, read by coordinators before the vote | Chosen. |

The bucket drains 70% of the disk per retention and holds 17.5%, so any retention's writes fit in 7/8 of the disk. Each
class stops at its own level. A flood of 64 KiB messages therefore holds the level at 47%, and texts keep the whole drain
rate and the other half of the bucket. The most uneven day at a third of the peak (8 hours at the peak, 16 of nothing)
needs 36% of the bucket with 160 GB. That fixed the default: a week is 96 GB, and the rest buys the daily peak and the
flood together.

Heartbeats are seconds old, so a plain threshold would switch a class on and off. Refusals instead rise linearly over the
last tenth of the bucket below the limit.

## What failed

One store may lie, so a refusal needs two stores above the limit. In a model of 14 stores, a flood on two groups that share
one store gave that store twice its drain rate, and it passed 90% of its disk after 6.2 days. Repeated on its neighbors,
that would take a group's write quorum. Every group of a store contains one of its two ring neighbors, so large messages
now count twice: the neighbors then admit at most what the store can hold. Large messages get half of the spare rate in return.

## Texts on one tag

A channel may send 400 messages/s, three times what a default disk sustains, so one tag could fill its stores' buckets. Their other
texts were then refused at random. The limit on a channel's rate now falls geometrically between pressures of 0.75 and 0.84, so the
pressure settles where the busiest channels get what the others leave. The tag limiter has the state for it already.

## What remains

Members who spread their texts over hundreds of tags look like ordinary traffic, and compete with it once the bucket
is full. For texts a write quorum with room suffices, so a disk that is much smaller than its neighbors' still fills up.

## The soak

The first run of `soak.toml` passed. By retention period, the largest disk held 16.5, 22.7, 21.6, 21.6 and 21.8 MB, and the
largest process 49, 55, 60, 61 and 59 MB. That is a third of the 64 MB: large messages count twice, and the drain rate allows
three epochs for expiry, which doubles a retention of 180 s.

A second run, with cells and entry stores, was as level, but failed the privacy audit: `proxy_avoidance` made 369 right and
1,162 wrong assignments. That feature has since been changed to leave coordinators out. At `07edcdd` the soak passed every check, with at most 21.8 MB of disk and 60 MB of memory.
