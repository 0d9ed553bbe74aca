# Hiding a channel's regions

## Problem

Each phone drew its fanouts in its own region, so the fanouts that register a tag gave a store the number of subscribers in each
region. The audit showed 98% right in two-way guesses on 80 relays, but followed only 256 channels, and two-way guesses say little
about a crowd of 140,040. It now captures every registration, and looks for each channel's next tag among all of them.

That matcher takes equal patterns, and any noise fools it. `scripts/channel_anonymity.py` therefore also computes a bound: the success
of the likeliest guess for each tag by a store that knows every channel's true regions, and then also its message rate.

## Options

All figures are modelled for `peak.toml`. A message has 4.6 pushes, and a further one costs about 1 KB and 0.07 ms.

| Option | Singled out, at most | With message counts | Cost |
|---|---|---|---|
| Own region | 4.22% (1.8% have a unique pattern) | 7.62% | |
| 1, 2 or 3 dummy registrations per channel | 1.95%, 1.09%, 0.68% | | 1, 2 or 3 pushes |
| One registration per region | 0.15% | | 2.9 pushes, a hop of 10 ms, and a new role that can lie |
| The nearest hub with probability 1/4 or 1/2 | 1.44%, 0.53% | 3.44%, 1.73% | The busiest hub does 1.45 or 1.9 times the fanout work |
| Uniform in the own region and the hub together | 0.32% | 1.20% | 1.87 times |
| The same, with a third of the draws in the hub alone (`d46e258`) | 0.21% | 0.91% | 2.18 times |
| The hub alone | 0.08% | 0.51% | 2.8 times |
| **The own region and the hub, with coordinators at a quarter of the weight** | **0.57%** | **1.80%** | **Coordinators 0.67 to 0.88 times,** other hub relays 2.7 to 3.5 |

The first assumption was that a fanout abroad must cost latency. But an entry store is next to a
coordinator, and the way from there to a remote region passes its nearest hub anyway: from Europe to East Asia is 120 ms with
a local fanout, and 122 with one in western North America. In a propagation model, p50 and p99 went from 205 and 340 ms to 205 and
338. Without zones the hubs are the three largest regions, and 313 and 520 ms became 315 and 520.

Two were built. `d46e258` came first, because it is under 1% with message counts too. It overlooked that the hubs' coordinators limit
the capacity: at five times the peak they use 93% of a core, and other relays 27%. The chosen rule gives them less delivery work than
they had without hubs. Excluding them altogether would give the ten other relays of the smallest hub 5.5 times the average.

## On real processes

`privacy-wide.toml`, one run each on a busy machine, which makes the latencies unreliable:

| Fanouts | Singled out: audit | Model, same matcher | Two-way guesses | KB per message | Delivery p50, p99 |
|---|---|---|---|---|---|
| Own region | 6.89% | 6.85% and 7.26% in two samples | 99% | 34.4 | 274, 438 ms |
| `d46e258` | 0.74% | 0.63% | 86% | 34.4 | 272, 422 ms |
| Chosen | 0.72% | 0.87% | 84% | 34.2 | 281, 505 ms, with nearly twice the generator lag |

`peak.toml --scale 0.2` on separate machines, with the rule of `d46e258`, gave 0.14 to 0.15% of 28,008 channels in four runs, and the
model 0.14%. Among 20 relays the hubs gain nothing: 2.7% before and 3.2% after, of 256 channels with one or two subscribers.

## Left

- The number of fanouts still gives the size of a channel. Only one registration per region would hide that.
- The chosen rule's load on the hubs is modelled, not measured.
- A phone outside a hub now also resubscribes when the hub is cut off.
- Witnesses avoid the phone's region, which tells a listed store a little. The model leaves that out.

## Fanouts that ignore the phone's region

Two draws that do not depend on the phone were built. All three columns include [the reverted second hop](bugs/coordinator-sees-proxy.md),
and the draws were not run without it. Both miss the
failover tests' 1,500 ms by themselves.

| Fanouts | Own region and hub | Every region | All three hubs |
|---|---|---|---|
| Singled out, `privacy.toml` | 2.35% | 0.59% | Not run |
| Right two-way guesses by regions | 76% | 48% | Not run |
| p99 while a tenth of 80 relays crash, limit 600 ms | 430 ms | 550 ms | 560 ms |
| Worst second of `tenth_of_the_relays_are_isolated_while_phones_arrive` | 1,240 ms | **1,610 ms** | **1,560 ms** |
| Worst second of `messages_leave_a_cell_that_has_lost_its_quorum` | 1,150 ms | **1,510 ms** | **1,670 ms** |

Guessing by the channel's size alone gives 0.78%, so every region does remove the leak. Traces showed that a proxy
took up to 1.15 s to notice a distant fanout's silence, and the replacement then crossed continents again for up to 0.7 s.

**Every region is now the rule.** Only a replacement within the current epoch was drawn from the own region and hub, and now comes from
[all three hubs](bugs/replacement-fanout-shows-region.md). A change of the phone's network does not count as a failure. On real processes,
`privacy.toml` gave 0.49% singled out and 46% right two-way guesses. The simulation's fault-free p99 rose from about 390 to 490 ms. Two fanouts at
once were not built. The capacity at the peak was not measured again.

## Residual leaks at `f1f8b4d`

The measured figures come from one run each of `workloads/privacy.toml` (20 relays, 128 phones, 256 channels) and
`workloads/privacy-wide.toml` (80 relays, 400 phones, 2,800 channels) on a busy machine. The report has them under `privacy`.

| | 20 relays | 80 relays | `peak.toml --scale 0.2`, four runs of 60 s |
|---|---|---|---|
| Messages that repeat a coordinator and proxy of their sender's previous epoch | 32% | 16% | 15 to 28% |
| Right choices between the sender's earlier message and another member's | 71% | 92% | 68 to 76% |
| Matching pairs that have the same sender | 1 in 36 | 1 in 5.8 | 1 in 340 to 430 |

| Channels singled out | 20 relays | 80 relays | 80 relays, model | Peak, model |
|---|---|---|---|---|
| By equal numbers in the previous epoch | 3.2% | 0.72% | 0.87% | 0.15% |
| At most, given the regions of every channel's subscribers | | | 7.0% | 0.57% |
| At most, given also every channel's constant message rate | | | 9.4% | 1.8% |

The model is `scripts/channel_anonymity.py WORKLOAD`. A channel with an unusual number of subscribers or messages remains
recognizable, as all 40 broadcast channels of the peak are. Between just two channels, a store still chooses right 78% of the time among
20 relays, and 84% among 80.

| | 20 relays | 80 relays |
|---|---|---|
| Fanouts and witnesses that got the same channels from the same proxy in the previous epoch | 1 of 994 | 0 of 2,784 |
| Catch-up reads that ask one store for one channel in two epochs | 15 of 87 | No phone was offline |
