# Weights, marks and limits

## Problem

Every relay got an equal share. One link of a scaled 4 Mbit/s raised everyone's p99 from 1 s to 13 s, two small disks held up a third of the
large messages, and a relay sent 3.9 Mbit/s on a budget of 1. On Tor's classes of relays, equal shares ask 138% to 190% of the smallest links.

## Decisions

- **A weight per role,** from the role's scarcest resource. A message costs 45 KB and 4.3 ms in all. The division among cells, stores and
  forwarding (25/40/35% of the bytes, 50/25/25% of the CPU time) is an estimate, not a measurement.
- **No relay has over a fourteenth.** Among 30 of Tor's relays, the two largest disks would otherwise be in every group. They could then never be a
  proxy, and would see every tag.
- **One draw:** the least of `-ln(1 - u) / weight`. With equal weights that is the least `u`, so no existing test's random stream moved.
- **A light relay is skipped by a coin.** Weights alone do nothing when a rank by distance leaves one candidate.
- **Marks are in the checkpoint, credits in the directory.** A mark changes within seconds, and a new directory costs every relay and phone a decoding.
  All phones see the same marks, so avoiding them tells nothing about a phone.
- **A mark outlasts its reports,** by a minute that doubles with each relapse. A marked relay has no load, so it looks healthy at once.
- **One halving per lease.** The seats move only when the lease ends, so halving every five minutes would divide a relay by 4,096 for one overload.
- **Reports name late pongs and lost links, not late votes.** An attester that withholds its attestation from one voter makes that voter late at all three
  coordinators, who are three owners. The price is that only the relay itself reports a slow verifier or a full disk.
- **A relay's own limit travels in its reports.** A command signed by the relay would let it use up the operator's sequence numbers, and a volunteer would have to run it.
- **The limits are token buckets below TLS,** not rules in the roles. An exceeded limit is then a slow link, which the roles already survive.
  The monthly limit is a bucket too (an eighth at once), so it holds for any billing day and the relay never hibernates.
- **The bandwidth's default** is half of the interface's speed. That overstates a home uplink, which marks and halvings must then correct.
  Estimating it from the throughput while marked was not built.

## Measurements

Virtual time, without CPU time (`cargo test -p selkie-dst --test failover unequal_relays -- --include-ignored --nocapture`). Delivery p99 in ms among
20 relays at 50 messages/s, from 15 s after the fault's start:

| The weak relay | Healthy | 0.25 Mbit/s, undeclared | 1 Mbit/s, declared | Paused 3 s of 10 | Down 3 s of 10 |
|---|---|---|---|---|---|
| In the largest region | 543 | 570 | 576 | 572 | 574 |
| In east Asia | 554 | 574 | 567 | 564 | 574 |
| A coordinator | 549 | 558 | 566 | 568 | 566 |
| In a fourth region | 556 | 558 | 554 | 554 | 556 |

A relay that is simply dead costs as much. A slow relay is marked 2 to 4 s after its load starts, and the p99 of those first 10 s is 826 to 2,110 ms. A
flapping one is marked at its second failure. With marks and weights compiled out, the tests of slow links and small disks had undelivered messages at their end.

30 relays of Tor's classes and regions, of which one overstates tenfold, at 900 messages/s in channels of four, with four seeds:

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Delivery p99, ms | 517 | 698 | 562 | 534 |
| Fullest truthful link, without headers | 14% | 18% | 23% | 31% |
| The overstated link | 13% | 18% | **86%** | 68% |

A link at 86% answers on time, so nothing corrects it. With fewer bytes per message it has since measured 72% to 81% at neighboring commits. A relay that declares
50 Mbit/s for 5 simply gets the share of 50, so only a measurement of its link would keep it under 80%, and none was built. The second seed has 473 ms at a ninth of the load; its 698 ms is not traced.

On real processes, the privacy audit (`privacy.toml`, one run each) kept all its checks with Tor's classes. It singled out 0.66% of the channels against
0.70% with equal relays, and 1.18% against 0.81% of the 67 with a single writer. Guesses by regions and by fanouts were right in 53% and 50% either way.

Nine real relays in network namespaces got 84 messages of 60 KB. One had lowered its budget to 1 Mbit/s, and sent at most 1.07 Mbit/s in any second, as its
interface counted. It was marked after 5 s, its own limit appeared in the directory, and all six phones got every message.

## What failed

- **A relay without seats is every phone's best further proxy,** because it is outside all groups. Phones in South America sent through a relay of 1 Mbit/s
  in Asia, and the p99 was 10.2% above the healthy one. A cost for light relays changed nothing, because the search stopped at its first sufficient set. It now tries without them first.
- **A zone of three capable relays** gave a cell Asian coordinators and European voters. The p99 on Tor's classes was 641, 715, 716 and 605 ms. I had suspected the overstating relay.
- **Counting only writes** gave 1.18 Mbit/s on the wire for a budget of 1, while the relay received large messages. Acknowledgements now count, up to a debt of 2 s.
- **30 real relays on four cores** of a busy machine measured only the machine: at a quarter of the load, the generator lagged by 2.7 s.

## What remains

- A credit grows by time alone, so a patient relay reaches any declaration until its load exposes it.
- A flood can get an honest relay marked and halved. The operator restores it with a changed declaration.
- The simulator limits only what a relay sends.
