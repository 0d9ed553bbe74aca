# Reserving every message id

## Problem

Release 0.3.0 guarded an honest member's stake with takeovers, halved id ranges, stamp files, a counter in shared memory, and
reservations in epochs with an interruption. Two copies of a home could still get the member slashed, as
[bugs/undetected-copies.md](bugs/undetected-copies.md) shows: no check of a file or a connection tells an original from its clone. A member
could use only one device. And a phone that had just woken paid a round trip for each message, which gave a p99 of 930 ms in the simulation.

## Decision

Every id is reserved, and a prepared message reserves it ahead of time for a placeholder. The four rules are in the header of
`core/sender/reservation_state.rs`. Nothing but a signed quorum lets a share leave: 0.3.0 took two `MALFORMED` refusals for a grant.

| Option | Objection |
|---|---|
| Reserve every message's signal, without placeholders | Built first (`7f60b8a3`). Every message takes a further round trip: p50 590 ms instead of 350 in 0.3.0's simulation. It remains as the path of unprepared messages. |
| Reserve a set of ids in one cell | Not built. By calculation, 60% of a cut-off Europe's members could not send in an epoch. |
| Reserve a set of ids in each zone | Not built. It saves about two thirds of the overhead at the peak, none for light senders, and a kill strands the whole set. |
| Mask the share until validators release its key | Not built. A 21st message would go unpunished, and one liar with one wipe opens two shares. |

The `bindings` table stays, so a home without copies does not depend on its validators for its stake.

## The model

`selkie-protocol/tests/reservation_model.rs` checks three runs and two connections under kills, file copies, memory clones and lost TLS
records: 1,089,217 states, without a second share. Each of eleven weakenings finds one. Seven concern the placeholder and the ticket, and four
the key and the digest. The cell is a write-once register there, which rests on `voting_model.rs`.

One case remains: a memory clone together with a lying proxy. Both runs then look exactly like an offender, so no design has a clear share,
no round trip after the text, and safety in that case. Without placeholders the model is safe under both faults at once.

## Rule 4

Rule 4 ties a placeholder to its connection with a ticket and an echo. Without it, file copies are still safe, and memory clones are not.
`bc27c6fd` is the variant without it, and `5557c3e0` restores it. These are the failover tests at those commits with seeds 1 to 10, in virtual time,
as the range of the p99 in ms. Messages were prepared without naming their channel.

| Case | Limit | With rule 4 | Without |
|---|---|---|---|
| 80 relays | 600 | 490 to 520 | 490 to 520 |
| 20 relays | 700 | **720 to 770** | 630 to 660 |
| A tenth of the relays crash | 600 | 510 to **750**; 3 seeds miss | 500 to **740**; 2 seeds miss |
| A tenth pause, worst second | 1,500 | 1,280 to **2,280**; 3 miss | 1,260 to **2,280**; 3 miss |
| A tenth are isolated, worst second | 1,500 | 1,220 to **1,790**; 3 miss | 1,240 to **1,770**; 3 miss |
| A hub region crashes, worst second | 1,500 | 1,100 to 1,360 | 917 to 1,080 |
| The busiest relay lies | 1.2 times the healthy p99 | 500 to 590 | 500 to 512 |

The misses after failures come with nearly the same seeds in both variants, so rule 4 does not cause them. Only the miss among 20 relays is its own.
There a placeholder's proxy turns out to be one of the message's seven stores in a third of the cases. The ticket must then travel alone, and the
message waits for the echo from a proxy that can be a continent away. That ticket also tells a store the time of its phone's message.

The cause was that `prepare` did not know the channel, although an app does. `prepare_for` names it, and the proxy is then outside the stores too. So the goal
is reachable with rule 4, and the rule stays. What it still costs is an id for each placeholder whose connection ends.

## Wasted ids

The peak workload uses all 20 ids of every phone, so a wasted id delays a message to the next epoch.

- A placeholder outlasts its proof, and any later message takes it before a free id.
- Its request takes only its own connection. A hedge through another proxy would make the loss of the id certain, while a request that a dead proxy has swallowed
  costs nothing. A given-up id is therefore tried last, not never.
- At most four placeholders of an epoch are unspent or lost. Without that limit, a flapping network would cost one id for each reconnection.
- An upload of 4 KiB or more sends its ticket ahead, at the price of a round trip to the proxy. Otherwise each stalled upload would lose its id.

A lost placeholder cannot be renewed or released, because a clone may have spent it. The model's `RenewedPlaceholder` shows that.

## The start of an epoch

A phone that has used its 20 ids could get no placeholder until the next epoch began. Its first message then paid the round trip, just when all other typing phones reserved too.
Validators open an epoch 5 s early, so a phone with an open `prepare` now reserves the next epoch's placeholder 1 to 3.5 s before it. The proof still waits for the epoch, whose root may be provisional until then.

## Devices that share the ids

With random ids, two devices that use all 20 need 1.6 requests per message, by calculation. Each device now takes neighbors of its own ids on the ring of 20,
and turns away from a conflict. That needs no device numbers, and leaks nothing, because ids are hidden in the proof.
In 100 epochs with three messages from each, they have 35 conflicts instead of 51. With ten from each they have 156 instead of 1,260, which is 1.08 requests per message.

`selkie-dst --devices` gives each member two devices that send within 300 ms of each other, under all faults. In 700 seeds nobody honest was slashed,
and all 1,356 offenders were. With the check for conflicts removed, the test of 24 seeds fails with slashed members.

## The key

0.3.0 indexed a reservation by its nullifier, and its digest began with the signal. With placeholders the cell would have seen how long each user types. The key is
now a keyed hash that selects the same coordinators, and the digest a keyed hash with a MAC. The stored format is unchanged. Two costs follow:

- A validator can no longer report a recorded share as a conflict. That only helped against phones that did not reserve.
- A share or reservation of 0.3.0 conflicts with no reservation of 0.4.0. So an upgraded validator [abstains in the epochs that 0.3.0 can have served](bugs/upgrade-slashes-second-device.md).

**A wrong guess.** The first key was a plain PRF. But a validator takes only one digest per key from each coordinator, so a lying coordinator could withhold a request, send made-up
digests through the other seven, and hold up each message that reached it first for an epoch. The nullifier had the same flaw in 0.3.0, where few messages reserved.

| Option | Objection |
|---|---|
| The phone moves on to another id | The liar burns a third of the quota in a network of one cell. |
| The key is a public key, and digests are signed | A signature check for each validator and message. |
| The key commits to one token for each coordinator | Chosen. With a hash tree it adds 38 bytes to the phone's request and five hashes at the coordinator, and nothing within the cell. A flat list of 70 bytes took reservations to 10.1% of a message's bytes, over the limit of a tenth. |

A cell with few requests can still pair a reservation with its share by time. For a prepared message that shows the typing time. For an unprepared one it shows the phone's round trip,
which stays a known issue.

## The fault tests that failed

| Test | Cause | Change |
|---|---|---|
| `large_message_leaves_a_paused_proxy_within_two_seconds`, `text_does_not_wait_behind_a_stalled_upload` | A reservation of 200 bytes was treated like its message of 64 KiB: it was hedged after 4.5 s, and waited for the upload window. | It has its own path time and latency estimate, and ignores that window. |
| `withheld_or_forged_answers_only_delay_an_acceptance` | After the reservation had escaped a withholding proxy, the share went back to it. Each message paid the failover twice. | The share follows its reservation's proxy. |
| `subscriptions_stay_while_all_proxies_are_equally_slow` | Two probes left in the same millisecond. The first answer made the other proxy look stalled, because the smoothed round trip had moved only a third of the way. Reservations only changed the order. | The comparison uses the last probe's own duration. |
| `backlog_uses_the_spare_capacity_beside_new_messages` | Reservation rounds bypassed the coordinator's windows, so an overload saturated the links. Rule 4 made no difference. | Open rounds count in the windows. |
| `refusal_for_the_rate_of_a_channel_does_not_hold_back_the_next_message`, `refused_and_held_messages_are_deferred_until_they_are_accepted`, `long_round_trip_costs_no_connection_and_no_second_request` | Their times assumed that an unprepared message reserves nothing. | The tests allow exactly one round trip more. The last also holds a prepared message to its former limit. |

The last three would pass unchanged if a reservation overlapped its proof. That would bring back [the leak of the proving time](bugs/reservation-shows-timing.md) in a quiet cell, and
was not done. A reservation could leave one expected round trip before the proof's expected end, but `selkie send` has no such estimate.

Seed 30 of `selkie-dst --devices --tamper` showed a like cause among eight relays. Retries kept a lying proxy because it was in fewer of the message's groups than the other, and
two requests for each message made that exceed 30 s. After a failure, a proxy's own failures now count before that overlap.
Seed 15 of the same command still misses a probe of progress, which is no fault of the phones. Their backlog and the probes had used 19 ids of that epoch, and
they lost the last by asking for it at the same instant.

## On real processes

`workloads/devices.toml --scale 0.4` ran on nine relays and four shared cores, with kills, two wipes, a partition and a restart of all relays. All 5,722 messages were
accepted, none of 240 honest members was slashed, and all 12 offenders were. `workloads/privacy.toml` passed all eight checks of the audit, which now opens reservations too.
