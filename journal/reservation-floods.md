# A rate for reservations

## Problem

A reservation needs no proof, and every message now depends on one. A validator took 100,000 from each coordinator per epoch. One lying proxy
could spend that at all eight coordinators of a cell, which then took no message until the next epoch. The refusal was sealed, so no second hop
throttled it. A seat at ten times the peak needs 80,000 per epoch, and 120,000 if another seat has failed.

## Options

| Option | Result |
|---|---|
| A higher cap | A flood still spends it early, and blocks the rest of the epoch. |
| Pace the coordinator's queue of sealed requests | It cannot tell reservations from messages there, and a flood of first requests would starve retries. Dropped on paper. |
| Open the request, then queue it by source for a rate | Chosen. |
| Serve the oldest first | A proxy's 1,024 unanswered requests fit into the queue, so it is never refused or throttled, and delays everyone by 400 ms. Dropped on paper. |
| One rate for all of a coordinator's cells | A flood could aim the sum at one cell, with up to four times the memory. Dropped on paper. |

The second hops' throttle does not stop a member. It has 4 requests a second at each of 400 proxies, and two admissions, which is 3,200 a second
that look like everyone's traffic. An honest member's requests spread over all coordinators, so each proxy now charges them by coordinator. It
forwards the excess as hedges instead of refusing it, because an honest phone that retries through an outage can exceed the share too.

Validators charge their quota by epoch, which needs no expiry of its own. A merge may now have 512 pages, because a cell at ten times the peak
fills 235 of the former 256. A flood can still exceed that for validators that share two cells. A restarted one then abstains in the epochs that were open at its start.

## Runs

In virtual time on nine relays, for 4 s, at one seat with its 2,500 a second and a burst of 2,500:

| Flood | Granted to the flood | Honest requests | With the defense removed |
|---|---|---|---|
| None | | 9,600 of 9,600 within 200 ms | |
| A second hop, 6,000/s | The rest of the rate | 4,000 of 4,000 within 200 ms | |
| A proxy through six hops, 6,000/s | 5,370 | 400 of 400 within 134 ms | 11,219 granted if the queue ignores sources |
| Hedges through six proxies, 6,000/s | The rest of the rate | 400 of 400 within 290 ms | |
| A coordinator without a seat, 10,000/s | 14,000 stored at most | 400 of 400 within 200 ms | 40,000 stored |

The first version of these tests drew keys from all three cells, and so measured three rates at once.

On real processes, nine relays and the simulator shared three cores of a busy machine, in a debug build. Thirty members offered 0, 1,000 and
4,000 reservations a second beside `smoke.toml`. All 385 messages were accepted and delivered each time, with a p50 / p99 of 285 / 1,411, 358 / 1,202
and 422 / 2,591 ms. Those are single runs. In so small a network a member's share covers its whole quota, so they do not test the proxy's part.

## What remains

The rate bounds memory and disk, and shares the capacity. It does not make a flood free: a seat that grants its whole rate checks 12,500 signatures a second.
