# Silent items

Contacts, push handles and later receipts all need data that travels in a chat and is never shown. With 20 ids a minute, one id for each
would crowd out texts. If an id could carry several texts, the cap would stop limiting what a reader sees.

## The plaintext

The constraints were tight. The smallest class has 280 bytes of plaintext, and the largest only 24 beyond a text of 65,536.

| Option | Text of 65,536 bytes | Beside a text of 200 | Verdict |
|---|---|---|---|
| Protobuf: a text field and repeated items | About 27 bytes of framing | | Does not fit, and zero padding is no valid field |
| Version 1's header repeated, with the version byte as the kind | Fits | 38 bytes | Leaves no way to change the format again |
| A version byte, then records with a varint length | Fits | 42 bytes | Chosen |

The first two were counted, not built. A text alone is still written as version 1. A message that 0.3.0 has bound to an id then has the same signal
after an upgrade, and the seeded simulations keep their message ids.

[A stamp](message-order.md) has since taken six of those bytes, and replaced version 1 for a text alone.

Receivers drop a whole message with a second text or over 32 items. Showing its first text would let two implementations disagree.

## The outbox

An item waits in its own table. A text takes the chat's waiting items that fit its size class, in the transaction that queues it. From then
on the set never changes, so every retry has the same bytes. The alternative, packing at each attempt, would fit a few more items, and give up an id whenever one arrived.

An item that no text takes gets a *silent message* from its due time. The sender makes those one at a time, only while more than ten ids are left after all pending
texts, and sorts them behind texts. Telling 100 chats of a new handle therefore takes ten minutes. Two ids per epoch would have taken 50, which few
phones stay online for.

Receivers keep no table of item ids. A catch-up reads the newest epoch first, so each kind has to tolerate any order anyway, and that covers repeats.

## A mistake

Silent messages first counted against the outbox's limit of 4,096. With that many partly stored texts the quota looks free, the sender's insert
failed, and the core paused, for ever. Reading the code found it, not a test.
