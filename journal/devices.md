# Several devices of one member

## Problem

The [takeover](takeover.md) let one home at a time send. A second device had to wait 20 to 80 s, stopped the first, and halved the
quota for an hour. Once every id is reserved, two homes cannot reveal two shares of one nullifier, so nothing needs them to take turns.

## What remains of the takeover

- **The registry refuses new relocations, and replays old ones.** The refusal is in `preview_request`, which both a follower and the leader
  ask before anything reaches the log. `apply_request` is unchanged, with the records of vacated leaves, because a stored log must give
  the checkpoints that were signed from it.
- **A leaf can still change.** Old homes have vacated leaves, and a repeated registration after a restore draws a new one. A device that misses
  its member in a root becomes `Locating`, and asks the registry. That is the old path for a withdrawal, so it costs no code.

Four flags became one `DeviceState`. The migration makes every home `Locating` that was moved, absent, copied or in a takeover. Such a home first
checks the tree, so it names itself to the registry only if its leaf is really gone. It also gets an `included_height` of 0 if it had none:
without one, a root that lacks the member counts as older than the registration, for ever.

Seen on real processes: 0.3.0 made six homes of one member, which were moved, copied, on a vacated leaf, the current holder, cut off in the middle
of a takeover, and (after the upgrade) imported from the first code. The nine relays restarted on the new program. All six then sent at once,
in 2 s together, and each received all six texts and reported one home's withdrawal.

## Repeating a lost registration

A refresh that finds the member unknown sends the stored voucher again, before it stores anything. The first idea was to store `Unlisted` and let
the background poll register. That rejects the pending messages in between, and a command exits before the poll. `Register` is idempotent,
so unlike `Unlisted` it needs no second answer 2 s later.

A member that had withdrawn or was slashed must not come back by itself. `Unlisted` forgot that after one poll, so the enum has
`UnlistedAfterRemoval`. A device that has not heard of another's withdrawal still repeats the registration, and nothing can prevent that.

## Linking through a QR code

The code of 1,000 channels has 86 KB. A QR code holds 2,953 characters, or about 20 channels. Only the last option was built.

| Option | Objection |
|---|---|
| Compress the code | Each channel's secret is 32 random bytes, so 1,000 need 32 KB. |
| Derive the channels' secrets from the identity | A joined channel's secret is someone else's. |
| An animated series of QR codes | About 30 frames, and each app must write the scanner. |
| Send the code through the network, under a key in the QR code | It needs no other route. But it takes two or more messages of the quota, both devices must be online, and the relays keep the member's keys for a week under a key that a camera can see. It can be added on top. |
| An encrypted file, and its key of 73 characters | Chosen. It works offline, and the app picks the route. |

## Read marks

A code listed only the complete epochs without an unread message. The newest epochs are never complete, so their read messages came again.
It now also has the inbox's 16-byte key of each read message outside those epochs. The importing home stores them beside the keys of
pruned messages, with their epoch, so that its own export passes them on. This also ended a known issue: an export after a rollback
of four stores repeated that epoch's messages.

An import brings marks only for the channels that it adds. At first it spared only the messages that the home already had. A second import, which is
how a device gains a channel, then made a laptop that had been offline skip all three texts that the phone had read meanwhile.

## Own messages across a refund

A device recognizes its member's messages by a MAC under the owner key, which a refund replaces. A device that was offline during the
withdrawal then took the member's earlier messages for others'. Each identity now keeps its predecessors' MAC keys. One key for all generations
would be shorter, but devices that refunded before and after the upgrade would disagree on it. The former owner seeds are not kept,
because they give the former RLN secrets.
