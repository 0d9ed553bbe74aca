# Replication, completeness and custody

## Problem

A reader must know when it has every accepted message of an epoch, although one store may lie and no store can tell an
old disk from a current one.

## Write to four, or to seven

The starting design wrote to four stores and copied to the rest after the seal. Each late copy needs a certificate check,
and by then its batch signatures have left the cache: 404 to 542 µs against 10 to 14 µs with the cache, on a busy machine.
Three copies per message would have cost more than the 830 µs that the whole network has for it, in one burst per epoch.
The decision was made on an estimate of 375 µs for the three, which was too low; the alternative was not built.

The coordinator now writes to all seven. The same bodies cross the network, the nearest of seven stores can push, and the
coordinator needs no hedging among stores. It costs more vote and announcement frames. Reconciliation usually compares
one hash per peer and moves nothing.

Trusting an id that two stores list, and skipping the check, was rejected: the id does not cover the votes, so a liar
could plant a copy that every reader refuses.

## The rule

The starting design said "five sealed stores, more if some restarted". It does not say how many more. A message's three
honest copies can be on two wiped stores and one that is down, so six answers with two restarts prove nothing. The rule
became: five intact stores, or two complete ones, or all custodians.

`crates/selkie-relay/src/roles/store/tests/model.rs` checks the production rule exhaustively, with one liar, any number of
restarts and two lost disks. It follows one message and runs one merge at a time.

| Group size | States | A complete store lacks the message |
|---|---|---|
| 5 | 65,023 | never |
| 6 | 276,112 | never |
| 7 | 891,036 | never |

The first model had 3,907,159 states for seven. Taking the liar's report first, and forgetting who signed once a store is
sealed, removed the rest. Each weakening below has a test that expects a counterexample:

| Weakening | Counterexample |
|---|---|
| Four intact stores | The liar and three stores that never had the message. |
| One complete store | The liar. |
| Six stores with any coverage | Two holders are wiped and the third is not asked. |
| Three receipts | Both honest holders are outside the five. |
| A restarted store counts as intact | It is the only holder among the five, and was wiped. |
| An unsealed store counts | It signs after it has answered. |
| A store that lost its disk takes writes for a sealed epoch | It supplies the fourth receipt after another store is complete. |
| Three lost disks | No honest copy is left, and all seven complete without the message. |

The seventh is why a store refuses writes until it has checked its clock against its peers: after a lost disk, only the
clock says what it has sealed. The last is the limit of the guarantee.

## Custody after a departure

| Option | Verdict |
|---|---|
| Place old epochs on the current roster | Every join moves data. |
| Hand the departed relay's ring position to one successor | In a small network the successor is already in most of those groups, and one relay takes all the repair. |
| A successor for each epoch and group, drawn from the first roster without the departed relay | **Chosen.** Joins move nothing, and phones compute it from the directory. |

A departed store counts as a lost disk. If it still answers, it is merged first.

## What the tests found

- Retries first waited a quarter of the epoch's age. After a power cut of the whole network, peers refused an hour-old
  epoch because they had not indexed it yet, and it then stayed incomplete for ten minutes. The delay now doubles per
  attempt from 1 s.
- The time limit for a slow store was first per group. With one request in flight per peer, a silent liar was waited for
  once for every group that it shares. The limit is now per job, and later jobs try that store last.

## Backfill before the seal

The independent fault check found messages on two disks: four stores had taken them while the others were down, the others
returned, and two of the four were rolled back 35 s later, before the seal. Nothing was lost, but the copies could have been
there. We first only corrected the guarantee, which had claimed three copies through two lost disks.

| Option | Why not, or why |
|---|---|
| The coordinator keeps the message for the absent stores | It must hold the bodies in memory, and is a single relay |
| A returning store lists and fetches the open epochs | It needs listings of an index that is still growing, and a second merge |
| The first two holders remember the entry and send an ordinary write | Chosen: no new message, and the receiver checks the certificate as always |

The first version kept its list in memory. The review showed that this missed the very case that had failed, where all four
holders restart before the others return, so the list has a segment of its own. The review also showed that backfill hid the
reconciler from five tests, whose writes now name the whole group.

It is paced and starts 5 s after a return, because the seconds after a heal are the busiest. Its cost in a large network is
not measured. No repair helps if the two disks are lost before any other store is back.

Under overload the check's messages with two copies fell from 275 to 4 of 216,053. Those four were in flight when half of the
relays were killed, so their writes presumably named stores that never wrote. The list was replaced for that reason.

## Following the neighbors' logs

The list recorded what a holder believed about the others at the time of the write. Four new tests failed with it: a write in
flight at a crash, a coordinator that names stores and skips them, a store whose disk was full, and a disk lost in an open
epoch. Only the first had been seen in a run.

| Option | Why not, or why |
|---|---|
| The coordinator tells the holders who signed | It can lie or die, and a receipt says nothing about a disk that is lost later |
| Compare everything when a link comes up | Free while healthy, but a store can miss a write with all its neighbors' links up |
| A digest of each group's ids every few seconds | At 50 messages/s in a group some write is always in flight, so the digests always differ |
| Digests of time slots that the coordinator stamps | One retry through another coordinator spoils a slot, and stamps do not survive a restart |
| Each store follows its neighbors' logs with a cursor | Chosen: exact, and has no state on disk |

The first four were only reasoned about. The choice is not free on the healthy path. With whole entries it would send
42 × 32 bytes a message, so a listing has 8 bytes of each id and is repeated with entries only if one is missing: 336 bytes
and 42 hash lookups a message, 1% of its bytes. The earlier objection, a listing of a growing index, went away with listing in
the order of the log, which only grows at its end.

Six neighbors offer each message, so the first to be asked has it to itself for 2 s. [The fetcher](repair.md) has since taken that over.
