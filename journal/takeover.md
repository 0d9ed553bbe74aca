# Two homes of one member

## Problem

After an export and import both phones kept sending, and the member was slashed on its 12th message. Each home draws from the
same 20 ids, so six messages from each collide with a probability of 92%. A copied home and a code that is imported twice do
the same. Skipping the open epochs covered only a home that had stopped for good, and even that rested on a clock: a proxy that
claimed a time 30 minutes ahead got a share for that epoch, whose id the next home used again.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| The export disables its home | Nothing for copies or a second import, and an export could no longer serve as a backup. |
| Split the ids between the homes | A copy is made without the library, so the original does not know its share. |
| Ask the validators whether a nullifier is used | A round trip before each send, and two homes can still ask at once. |
| Announce the new home on a channel of the member's own | The announcement needs an id that may be in use, and each cold send must first read every epoch since the last. |
| A new secret for each home | Safe even in a partition. But the registry must keep the old secret slashable and delay the new one, or a member gets 40 messages. |
| The registry moves the member to another leaf | Chosen. A sender fetches its leaf for each epoch anyway. The secret stays, so the cap and slashing are untouched, and so is the registry's stored state. |

The request names the leaf to vacate, so of two homes only one is told that it moved the member. A lost answer costs another
move. The new home's first epoch follows from the signed time of a checkpoint, and needs no clock.

## What the first design missed

- An epoch's root was checked against the phone's last view, which can be minutes old. One relay could then serve a root from before
  the takeover. A tree request now follows a `GetView` on the same connection, which costs no round trip.
- A backup from before a takeover has an old leaf and would have been `Moved` for good. A home that has not taken over adopts the current leaf.
- Polling a withdrawal with `Withdraw` would let one relay's false `LEAVING` start a real one. Polls use `Locate`.
- The phone's own clock is no second witness of the time: a liar can match a wrong clock.

## What is left

- A home on the side of a partition without the registry keeps its leaf, and keeps sending.
- Leaves are reused in order of release, so a second takeover can draw the first home's leaf again. It takes the exact number of
  allocations in between, and a first home that has not looked since.
- Moves cost no stake. 32 hostile members can compete for all that a checkpoint allows, which delays honest takeovers.
