# Two homes of one member

This design was deleted once every id was reserved. [devices.md](devices.md) has what replaced it.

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

## An old home that is cut off from the registry

It keeps its leaf and can send until its last checkpoint's lease ends, an hour later. In a test with both homes at their
quota, two messages got one nullifier in the first shared epoch. Only the last option was built.

| Option | Objection |
|---|---|
| The export retires its home until that takes over again | The code stays valid, so the hole reopens after the first backup. |
| The new home waits for the lease's end | An hour without sending after every import. |
| An exported home sends only with a recent checkpoint | Everyone with a backup falls silent in a cut-off zone, and when the registry is down. |
| Each side uses only the cells that it reaches, as it does anyway | Unsafe in the epoch of the heal, and it rests on the proxies' views. |
| Divide the ids | Chosen. Without a recent checkpoint an exported home uses ids 0 to 9, and its successor uses 10 to 19 for one lease. |

A checkpoint is recent for an epoch if a relocation in the next one would give the new home a later first epoch, so the rule needs no
clock. A busy registry's epoch root always is. An idle one cuts once per epoch, and the phone then takes its proxy's head if the root is equal.

The price is a quota of 10 for an hour after an import, and none if that home is cut off within the hour too.

## What is left

`bugs/unguarded-copies.md` and `bugs/third-import-same-leaf.md` have since dealt with the first two.

- A copy of a home that never exported has no such guard. Giving it to every home would halve each member's ids in a cut-off zone.
  A home does not know of exports that 0.1.0 made.
- Leaves are reused in order of release, so a second takeover can draw the first home's leaf again. It takes the exact number of
  allocations in between, and a first home that has not looked since.
- Moves cost no stake. 32 hostile members can compete for all that a checkpoint allows, which delays honest takeovers.
