# The seat table

## Problem

A tag's stores were seven neighbors on a ring, whose order a relay could influence by naming a region of its own. Seven of 20 relays on
one host held every copy of one group. When that host died, 6 of 144 accepted messages were gone, and `network status --check` had passed.
Even without intent, nothing kept one owner's or provider's relays apart.

## Decision

The registry plans the seats and publishes them. A pure function of the roster, like the ring, would have kept the directory smaller, but any
function with constraints reshuffles many seats at each arrival, and every phone would run it for each roster of a week. A table changes
about six seats per arrival or departure, and a reader only replays edits.

- **Activation** is a new kind of checkpoint order. The network file's directory has no table, so earlier logs replay byte for byte.
  The price is that a new phone always downloads the directory once, where before it could use its network file until the first change.
- **Domains have a history.** Successors are drawn under the owner rule, so a later declaration would have changed the custodians of
  stored epochs without a departure. The test for that fails without `former_domains`.
- **A host is a domain of its own,** so that seven relays on one address gain nothing by declaring seven owners.
- **An undeclared relay inherits** a declaration from its host or subnet. Otherwise declaring half of a subnet would split it in two, and give
  it four seats instead of two.
- **Names are not resolved,** because replicas must compute the same table.

## Which of several equal relays gets a seat

`message_cost --scale 0.02 --relay-count 80` (400 messages/s, virtual time, a development build, so only ratios count; one run each), and the
delivery p99 of the failover tests over seeds 1 to 4, in ms:

| Placement of stores | CPU per message | Packets per message | p99 / acceptance p50, 80 relays | Healthy network | 20 relays, prepared |
|---|---|---|---|---|---|
| Ring | 1.000 | 81.8 | 465 / 495 | 416-430 | 542-566 |
| Table, ties in ring order (chosen) | 1.000 | 81.8 | 464 / 494 | 416-430 | 542-566 |
| The same, with four providers of 9% and owners of 7% and 4% | 1.039 | 86.9 | 475 / 509 | 422-436 | 558-598 |
| Table, ties by a hash of seat and relay | 1.066 | 90.3 | 474 / 509 | 424-444 | 566-596 |
| Table with three continents | 1.060 | 90.0 | 470 / 499 | 418-436 | 582-592 |

With ties in ring order, independent relays get exactly the ring's groups, in which a store has 12 neighbors. Random groups give it about 35, so its
batches to each are smaller, and they mix the regions less evenly. The hashed variant replaces `order` in `rank_candidate`, and was not committed. A
network drifts toward its costs as relays come and go. The simulator declares no continents, since they cost 6% and gain nothing in a connected network.

## Size and time

1,000 relays with skewed regions, providers and owners, on one core of a busy machine (`measure_a_week_of_churn_among_a_thousand_relays`):

| | |
|---|---|
| First table | 23.7 kB of a directory of 149 kB; planned in 100 ms |
| 140 arrivals and departures | 5.3 kB of edits; 52 ms each, of which 13 are two decodings |
| One roster, and its domains | 0.6 ms, and 1.1 ms if a reader needs them |

A revision first took 109 ms. Pruning by the cheap part of the rank alone was no faster. Together with a limit on the load it halved the time.

## What failed

- **The lexicographic order of the rules** gave a provider with many owners five seats, rather than give two other owners a second one. For stores,
  seats from the fourth on now count first. Cells keep the order, because two seats of one owner are two liars.
- **Coordinators by the same rule as validators.** A relay that is in every cell, because all others share a provider, coordinated every cell. A
  coordinator can now swap with a validator of its cell, which leaves the excess as it is.
- **An equal share of the disk's rate for each seat.** No store shares all groups with another any more, so a flood of one store's groups fills it while every second-highest
  pressure stays low. A bucket per seat stopped that, but left one busy group a seventh of idle disks: a test accepted 2 large messages instead of 9 to 13. The
  seats' buckets now only confirm the highest pressure. A liar can thus hold its groups to their share, and no lower.
- **Avoiding every proxy's owner** would send all fanouts to the one volunteer beside a large operator. An owner with over half of the relays is not avoided.

## What remains

- With seven owners or fewer, or three providers, a lone relay sits in every group and stores every message.
- The table depends on its history. If a restore loses a join and a later departure, the seats after both can differ, where the ring was the same again.
- A revision is planned while the command is applied, once for the preview and once more on each replica. Nothing batches them.
- Weights are all 1, in `get_weight`. The planner's loads already divide by them, but no test has unequal ones.

## Runs on real processes

The script that lost 6 of 144 messages gets all of them. A network that 0.3.0 had written, with a departed relay, served its 12 messages before and after
the table started, and 12 new ones without the shared host. `lost-provider.toml` on 20 relays at 40 messages/s, with 7 disks of one provider wiped at once, broke no promise.
