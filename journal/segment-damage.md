# Damage in segments

## The problem

A scan ended at the first invalid record, and the next append truncated the rest. One flipped bit in the issuer's ledger
made 9 of 10 spent invitations work again. Format 1 cannot do much better: nothing shows that its last record was ever
synced, and a sender who guesses an offset can put a valid record inside a payload, which a search past damage would find.

## Options

None was benchmarked; the costs are counted.

| To show that a record was synced | Cost | Verdict |
|---|---|---|
| Judge the tail's shape: a torn record is short or ends in zeroes | None | Misses a damaged record that ends in zeroes. Kept for format 1 files only. |
| The synced length in the file header | A second dirty page per fsync: 17 GB a day at 50 appends/s | It would also detect truncation, but nearly uses up a replica's 20 GB a day. |
| An end marker after the fsync, which the next append overwrites | One 8-byte write per append, to a page that the next fsync writes anyway | Chosen. |

The marker cannot show a loss that takes the marker with it, such as a zeroed last sector. For a relay that is an old disk,
which it already survives. The ledger appends one record at a time, so it refuses any invalid tail longer than one record.
A hole in an append that was never synced counts as damage, which costs a relay one needless repair.

A random salt per file makes imitation a 2^-32 guess. The salt is then a single point of failure, so the header has three
copies and takes the bitwise majority. A lost first sector still loses the file. A checksum of its own for each record
header would make the search linear, but stored indexes depend on the 8-byte header; the search instead ignores lengths
above 256 KiB.

Damage is overwritten with padding and not rewritten, so locations stay valid and a repair needs no free space.

## A wrong guess

The first version trusted a damaged record's length whenever an intact record followed it. Flipping every bit of a small
file showed a length of 5 becoming 13, which skipped an intact empty record. The search now comes first.
