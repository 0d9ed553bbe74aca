# Shorter detours

## Problem

Among 20 real relays, the p99 of a delivery had risen from 544 to 1,087 ms with second hops, distant fanouts and reservations. The goal was
700 ms with every id reserved. In virtual time, 20 relays were 150 to 250 ms slower than 80.

All figures are from `selkie-dst`'s failover tests, which have world latencies and no CPU time.

## Why a small roster is slow

A message's proxy and second hop must be outside its 8 validators and 7 stores, and the hop also in the epoch's half of the relays.
Among 20 relays that leaves two or three hops. The draw preferred those that were no coordinators, and did not tell Oceania from the next
hub. One traced message went from western Europe through South America and Oceania to a coordinator in its own region.

One cell also holds all five Asian relays. Its Asian senders therefore reserve through a proxy in America. If that proxy then turned out to be a store of
the message, the ticket had to go there and back before the message could leave. That was each of the ten slowest messages in a traced run.

## What each change gains

The first four rows were measured while every message still paid its reservation's round trip, so the path to the coordinator counts
three times in them. Each row includes those above it. The p99 is in milliseconds, for seeds 1 to 3.

| Change | 80 relays | 20 relays |
|---|---|---|
| Before | 850, 890, 890 | 1,370, 1,360, 1,370 |
| Fanouts only in the hubs | 790, 820, 832 | 1,310, 1,310, 1,300 |
| Coordinators can be second hops, and a hub goes before other regions | 790, 810, 840 | 1,250, 1,260, 1,230 |
| An idle relay reads its sockets every 2 ms instead of 10 | 751, 776, 798 | 1,226, 1,218, 1,206 |
| The same code with placeholders | 418, 420, 436 | 618, 632, 656 |
| `prepare_for`, whose proxy is outside the channel's stores | Not run | 548, 542, 558 |

Without reservations, the code before these changes gave 490 and 640 ms with seed 1.

## Decisions

- **A hub is a region with at least half as many coordinators as the largest.** The three largest regions would give the same hubs for the
  peak, but would drop one of four equal regions for no gain. This one rule replaces the separate one for replacements.
- **Below 20 relays, a coordinator yields to a distant relay as a fanout.** All relays of those hubs are coordinators, and limit the capacity.
- **The read slot follows the loop's working time,** not its CPU time, so that a relay that waits for a core also keeps the long slot.
  The limit is 30% of the time. The prototype cost 18% more CPU time at the peak. This version's cost was not measured by itself.
- **The app names the channel.** A guess from the last message would send a wrong guess through a distant proxy for nothing.
- **A phone without a proxy in its own region dials one every 30 s.** One that had started before its nearest relay kept distant proxies for good.
  If no relay is in the configured region, the phone lets the regions race, where it used to keep a random relay.

## Not kept

| Option | Result |
|---|---|
| Every relay outside the hubs is a second hop in all epochs | 40 ms less among 20 relays in the fourth row. A fanout that falls back to such a relay would then share it with second hops. |
| The ticket on the nearest connection, even to a validator of the cell | Not built. That validator could match the ticket with the share by time. |
| Two placeholders, and the one whose proxy suits the channel | Not built. A single message would cost two reservations and two proofs. |
