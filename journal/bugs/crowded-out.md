# Members that crowd out others

Three limits that the designs of [takeovers](../takeover.md), reads and [disk capacity](../disk-capacity.md) had left open.

## Takeovers

A checkpoint has 32 relocations, which cost no stake. With 96 members relocating without a pause, the first honest takeover was refused.

**Fix.** A replica gives each member two relocations, and one more each hour. Beyond that, all members share one a second. Only a
committed relocation counts, so a relay's replays cost the member nothing. A limit at the leader was rejected on paper: followers would not
believe its refusal, and would depose it.

**Cost.** During such a flood a member's third takeover of an hour at one replica competes with it. Each hostile stake still buys ten
relocations at once and five an hour, and a restart of a replica forgets its counts.

**Test.** `members_that_relocate_without_a_pause_get_no_first_takeover_refused`.

## Reads

A store runs one slice of reads at a time, on one thread, and a fanout fetches 1,000 replayed messages a second. Those bound the CPU time, and proxies share it
equally. But a store refused every read over 64 KiB once 64 reads waited, so one member's flood shut out the large reads of all proxies.

**Fix.** Large reads have their own queue for each proxy, and beyond 64 of them the longest is shed.
`flood_through_another_proxy_takes_only_its_share_from_a_large_read` was refused without it.

The flood still crowded out the long reads of its own proxy, because the store must not know the member. The proxy now marks a read
over 4 KiB as low priority if its member has another one open at that relay. The store serves those last within the proxy's queue, and
sheds them first. A queue for each member at the proxy would hide that bit, but hold the requests in its memory; it was not built.
`flood_through_the_same_proxy_takes_only_its_share_from_a_large_read` failed without it, and
`only_further_long_reads_of_a_member_have_low_priority` covers the proxy.

**Cost.** A store learns that a long read is not its phone's only one. An honest phone's further reads wait for the first reads of others.

## Texts on many tags

No fix is possible within the brief. Each member may send 20 messages in an epoch, and nothing may link them, so a relay sees the same from 1,000 hostile members
with a tag for each message as from 20,000 honest ones with one message each. Any rule refuses both alike. A proxy can count the messages of
a connection, but the member can send each through another proxy. Proving a lower
`message_id` under pressure would favor light senders, but needs another circuit and ceremony, and lowers everyone's quota. The refusals
are explicit, and nothing accepted is lost. The operator's remedy is a larger disk or a shorter retention.
`known_issue_texts_that_are_spread_over_many_tags_get_no_other_text_refused` shows it.
