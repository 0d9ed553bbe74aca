# Contacts

**Problem.** A direct chat was a channel of two, so each cost a subscription and a read per epoch. An inbox removes that cost, but
all contacts then write under one tag. The phone has to find each message's writer, pairs have to agree on keys, and a member's devices have
to agree on contacts and inboxes, in any order of arrival: a catch-up reads the newest epoch first.

Unless a figure is given, the options below were only reasoned about.

## Finding the writer

| Option | Objection |
|---|---|
| Try each key on the ciphertext | 1,000 decryptions of up to 64 KiB |
| A hint per pair and epoch, in a table | A store could match one writer's messages within an epoch, and the table takes 1,000 hashes per epoch anyway |
| The contact's number, encrypted to the inbox | It needs 32 bytes, and a size class has 3 to spare |
| **A keyed hash of the nonce's first 16 bytes, as its last 8** | One hash per contact and message |

The scan reads the keys from SQLite in the transaction that saves the message. A cache in the core would miss an invite that another process has just made.

| Contacts | Receive one text, in memory | Work per epoch | Invite, on disk | Change the inbox, on disk | Export |
|---|---|---|---|---|---|
| 85 | 36 µs | 19 µs | 5 ms | 11 ms | 15 KB |
| 1,000 | 132 µs | 21 µs | 48 ms | 111 ms | 169 KB |
| 4,096 | 444 µs | 21 µs | 100 ms | 336 ms | 696 KB |

One run of `measure_contact_counts` on a loaded x86-64 machine, in the test profile. On disk, the commit of a text took 4 to 24 ms, which varied with
the disk's load. An invite grows because it rewrites the key file. On a local network with real proofs, `contact accept` took 0.5 s, and `contact list` 0.1 to 0.8 s.
One `contact list` that also confirmed an acceptance took 3.4 s. Such a call has to prove and send a message: in a debug build on three loaded cores, four of them took 1.3 to 1.7 s,
and eight others 0.2 to 0.4 s. The 3.4 s did not recur, and were not traced.

## Invites

A code that held the pair's secret would let everybody who ever sees it write as the contact. It holds a public key instead, and the acceptor
chooses the secret. Each introduction has a fresh ephemeral key: with one per pair, a store that knows a published address could link a requester's epochs.

Every message carries the introduction until the other side answers. So no text depends on an earlier message, except one within 100 bytes of the maximum.

The earliest acceptance wins, which is known only after the catch-up. Taking the first one seen would prefer the *latest*. A later user of the code
becomes a request, so that the user notices it and no text is lost.

At first, a tie within an epoch went to the lower pair secret, on each device and in the merge. In half of the cases a chat that had shown one person's text
then silently became the other's, and that one read the replies. An acceptor could also grind its secret.

| Option | Objection |
|---|---|
| The first binding stays on each device | One id then means two people, and copies and blocks go by id |
| One pair keeps the id, and the other moves | The winner can already have a second record, from an accepted request |
| Every acceptor gets its own record at once | Each acceptance would rekey a chat, and a block or removal would have to reach two records |
| **Acceptances of adjacent epochs are left to the user, and two bindings *split* the invite** | Two devices can call different people by one name |

A split gives both acceptors the records that they would have as requesters. Each device moves its chat to that of its own pair. A copy names its pair, because it
can precede the split.

The record of a removal at first had no pair, so it deleted the other acceptor's chat on another device, or was undone by that device's records.
It now names the acceptor's own id, and a device with another pair answers with a split. Splitting at every removal would be simpler, but would keep the
invite's secret, which decrypts the removed contact's introductions. Copies and an inbox's exclusions name that id too: a change of the inbox had blocked the other acceptor.

## Messages that precede their key

They are held, up to 512 or 4 MiB per inbox. Evicting would let a flood delete a text, so beyond that the phone notes the epoch, and reads it again when it gets a key.

## Devices

Copies were to go to the member's own inbox. They use a hidden channel instead, which costs one more tag:

- A device that was absent beyond the retention has only an inbox that the others have closed.
- A contact who runs a relay would see when the member *sends*, to anybody.
- A flood of the inbox would delay the block that is meant to end it.

Records merge in any order. A device keeps one message pending on that channel, and sends two per epoch. That limit at first also held
back a block, which then stayed on a device that was switched off, so urgent updates are exempt. Starting the copies only once an imported
device has answered would spare exports that serve as backups, but the first copies would then wait until both devices had been online in turn.

At first only an export created that channel. The original of a copied home then stopped receiving once the copy had changed the inbox. Now every home with an inbox
reads it and writes its changes there, so an invite takes an id. In the `costs` tests the idle hour stayed at 55,883 bytes, and the returns after 15 minutes and 8 hours rose from 62 to 64 KB and from
481 to 488 KB. Copies of texts start when a home exports, imports, finds its database copied or restored, or reads an item that it has not sent. It then also copies its retained texts.

A home that is copied before its first contact has no reason to read that channel. Three remedies were considered:

| Option | Result |
|---|---|
| **Every member's home reads it** | At first withdrawn: an idle hour with churn took 44.3 KB against a budget of 40, and each copy an id to announce itself. [Both costs had other causes](bugs/copy-before-the-first-contact.md). |
| The first invite is announced in a group | The contact could tell by the time that the member is in that group. |
| A home reads it from its first call about contacts, back to its registration | An app with channels alone paid nothing, but missed the contacts and rotations of its copy. |

## Changing the inbox

"Read the old inbox until every contact has acknowledged" loses texts once a contact has two devices: one acknowledges, and the other, back from
an absence, writes to the old inbox before it has caught up. Holding every send until the catch-up would delay the most common send. The sender instead
repeats each text that went to an inbox after a newer one was announced, and the receiver's digest drops the duplicate.

A home without history used to erase a text at its acceptance, and so could not repeat it. An inbox outlives its successor's announcement by more than an epoch, so the
text can go once the phone has read all up to two epochs before it. For a phone that is online, that is at once.

A new inbox is announced only once its record is accepted in the devices' channel. Otherwise a phone that was lost in between took the only key of an inbox that its contacts used.

A restored backup can lack an inbox. Within the retention, the devices' channel supplies it. For older ones, an announcement names the last acknowledged inbox, and the contact repeats
its texts to later ones. It repeats each only once, or else one message could take its whole quota again and again.

Each inbox lists the contacts that were blocked before it. If two devices change the inbox at once and the winner lacks a block, both derive the same successor.

## What the tests found

`store/contacts/tests/model.rs` runs three members with up to three devices through random invites, requests, texts, blocks, changes of the inbox and partial
reads. All hand-picked scenarios had passed before its first run.

| Seed | Fault | Fix |
|---|---|---|
| 1 | A new device showed a text that was read before the export, because it came again by another route | An export has the marks of all retained texts |
| 382 | An outdated contact announced its inbox to one that only one device still read | Devices share announcements |
| 1144 | Two devices accepted one request, and the merge kept the later inbox as the oldest in use | That field merges by minimum |
| 5684 | A device learned of a contact only after that had used and left an inbox which the device had closed | A new contact reopens the inboxes that it can have been told |

After these fixes, seeds 1,500 to 4,499 passed. The first guess for 382 was wrong: that two announcements were read in reverse order. That schedule loses a text too by reasoning, so a record keeps
the last four announcements, and it has a test of its own.

Four homes of two members then sent 74 texts on a local network, and changed their inboxes eight times, while their commands were killed after 0.1 to 20 s. Each home
printed each text of the other three once. One device took three ids of an epoch, because a copy that was due at the next epoch's start used an id that was left from the previous one.
Silent messages no longer do that.
