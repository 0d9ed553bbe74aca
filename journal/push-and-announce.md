# Getting a message from its stores to a fanout

## Problem

Seven stores hold a message. The fanout should get one body, by the shortest path, and must not wait for a timeout when
a store is dead. These choices were made by reasoning and are covered by tests; the alternatives were not built.

## Who pushes

| Option | Verdict |
|---|---|
| Every store pushes | Seven bodies for each fanout. |
| Every store announces, and the fanout fetches | A round trip more on every delivery. |
| Each store estimates which is nearest to the fanout | Stores do not know each other's distances, and estimates that differ leave nobody pushing. |
| The fanout sends its ranking with the registration | **Chosen.** Four bytes per tag, and all seven stores derive the same pusher. |

A store skips ranked stores that it cannot reach itself, so a crash costs nothing once the link is down. An announcement
names the expected pusher, so a fanout that cannot reach it fetches at once. Only a pusher that is silent and not yet
suspected costs the 200 ms timeout.

## Announcements

Six announcements per message and fanout would be most of a large network's frames. Only the second nearest store is
prompt; the others batch for a second. An announcement follows the fsync and carries the log offset, so a fetch is one
read without an index, and repair uses the same request.

## State at the fanout

Each subscription keeps the ids that it has been sent. One set per tag would be smaller, but a late subscriber would then
need a cache of bodies or a second kind of fetch. With a set per subscription, replay, fetch and completion all ask one
question: does any subscriber lack this id? At peak that is about 27,000 ids per fanout (calculated).

Those sets were later replaced, because six announcements of each message searched every one of them. A channel now
notes, for each message, which subscription was the newest at its last delivery. Only later subscribers can lack it, so
the question stays the same, and a subscription keeps only the ids that its phone brought. [The cost](cost.md#the-roles-work)
has the gain.

Each store has its own queue of offers. A liar can fill only its own, and can delay a real message by 500 ms at most.

For completion the fanout asks the stores, instead of the stores telling it. They then keep no registration past the
epoch, and a lost link needs no special case. Subscriptions close at the seal, so a confirmation never has to be undone
for a newcomer.
