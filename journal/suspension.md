# Suspension instead of the drop

## Problem

A relay that was silent for an hour was removed, and its key was barred for a week. Among Tor's volunteers, 14% restart on any day. The
dead relay also kept its seats for two hours: one until the drop, and one for the lease. Only one relay was dropped per epoch, so a provider
of 100 took another 100 minutes.

## What a suspension is

An entry has a list of `Suspension { first_epoch, handover_epoch, end_epoch }`. Each of the three is the lease's end at the time when a majority of
the replicas asks for it.

| Step | After | Moves |
|---|---|---|
| Suspension | 5 silent minutes | Seats |
| Handover | An hour, or at once if a second store of one of its groups is silent | Stored messages, to successors |
| Return | 10 minutes of confirmations, doubled for each suspension in a week, up to a day | Seats |

`end_epoch` of the entry still means a removal. An admission after a leased removal turns it into a finished suspension, which is how a relay
that 0.3.0 has dropped returns with its key. That needs the operator, because 0.3.0's directory does not tell a drop from a removal.

## Options

| Question | Options | Choice |
|---|---|---|
| Where findings go | A new field in the observation; a log entry of their own | A protobuf inside the signed observation. Stored logs keep their layout, and a leader cannot drop a replica's findings without dropping its time. |
| Their size | We first allowed 8 kB | 304 bytes. A page of 300 entries must fit into a frame, and an order has seven observations. Ten relays per list and checkpoint suffice. |
| Does a returned relay get its old messages back? | It retakes its seats; the successors keep them | The successors keep them. Retaking saves the second copy for a relay that is away every night, but makes a return a custody event for every store and reader. The returned relay still serves as a source. |
| May it become a successor in a group that it has left? | Never; yes | Yes, and it is listed once, so that its copy counts once. Otherwise eight relays that take turns run out of successors. |
| "Too few copies" | Three silent stores of a group; two | Two, which is what P4 allows for. With three, a lost provider would never start an early repair, because it has two seats. |
| A provider with over a fifth of the relays | It counts as a partition, and waits a day; it does not count | It does not count while it has at most two seats in every cell and group. It cannot accept or certify anything alone. |
| Replicas | Exempt, as from the drop | They lose their seats like any relay, and stay replicas. |

The rules run on each replica, outside the state machine, which only counts names. A release can therefore change them.

## The directory

`directory_of_1000_relays_has_room_for_churn` suspends 140 of 1,000 equal relays a day, for 20 minutes to 12 hours each, for nine days.
That is the worst case, because most restarts take under five minutes. Changes are batched: one epoch apart for each 100 relays.

The first run gave 220 kB, of which 897 seat revisions took 73 kB. Its generator also let absences overlap, and so had 1,695 suspensions instead of
about 1,000. Those entries have no owner, provider or capacity, which add about 60 kB. So the limit rose from 256 to 384 KiB, which still
fits a frame beside the largest tree delta. Suspensions stop 16 KiB below the limit, and an entry goes after 90 suspended days.

## On real processes

Twelve relays of 0.3.0, with a lease of 60 s. One was removed, and one was left out of the upgrade.

| Event | Observed |
|---|---|
| The late relay is suspended | 299 s after the upgrade |
| Both start three days later (`faketime`), on their old data | The removed one is ready 159 s after `roster admit` |
| The late one, without a command | `returning` after 10.6 minutes, and ready 2 minutes later |

A message of 0.3.0 was still delivered afterwards.

## Wrong guesses

- We expected a short outage to cost nothing. A relay that is back after six minutes is still out of the roster for a quarter of an hour, an hour
  later, because a leased roster never changes.
- Tests that jump 28 s at a time made every checkpoint right after a jump, when no replica heard a majority. The first version proposed nothing then.
