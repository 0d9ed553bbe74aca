# Goodput under overload

## Questions for many machines

1. Why does acceptance collapse on 30 relays at the new year's load, while the mean relay is half idle, and which changes prevent that?
   Its 33,000 phones alone need over 50 cores. The model has one cell, and leaves out handshakes, the flood's own work and the scheduler.
2. Do `new-year.toml` and `volunteers.toml` with its files meet their goals at a scale of 0.03?

## Method

`new-year.toml --scale 0.03` without sleeping phones, shortened, with 10% of the payloads at 6 KB, 1% at 48 KB and 1% packet loss: `workloads/new-year-lossy.toml`. The load rises from 900 to 2,970
messages/s in second 15, and falls to 300 in second 70. The flood and the returns of 150 phones a second start in second 30. Three relays are lost in second 45, and an epoch starts in second 50.

Ten virtual machines had three relays each, pinned to a vCPU, and twelve had the phones and bots. Their hosts took 0 to 48% of their time, and the machines changed between most runs, so differences
under a third mean little. A temporary build counted frames and measured each role's time. Rates include the devices' copies, which add about a tenth.

## Where the time goes

One run each. The limit is what the best 5 s carried; the busiest relays were then at 86 and 74% of a core.

| Before / after | Seconds 20 to 30 | Flood, 30 to 40 | Loss, 50 to 60 | Drain, 80 to 90 |
|---|---|---|---|---|
| Accepted per second | 3,191 / 3,202 | 1,521 / 2,860 | 300 / 1,289 | 989 / 1,937 |
| A request until its acceptance, mean, ms | 1,015 / 1,144 | 1,532 / 1,468 | 3,428 / 2,166 | 1,121 / 1,200 |
| A vote's queue delay, median, ms | 91 / 97 | 108 / 147 | 452 / 234 | 74 / 68 |
| Mean relay, % of a core | 58 / 57 | 70 / 69 | 63 / 64 | 57 / 59 |
| Busiest relay | 86 / 81 | 90 / 92 | 88 / 96 | 84 / 86 |
| Relays that take their links for slow, % | 97 / 13 | 100 / 59 | 100 / 100 | 100 / 39 |

| All relays together, cores, before | Seconds 20 to 30 | Flood | Loss | Drain |
|---|---|---|---|---|
| Event loops, with their sockets | 12.9 | 14.7 | 13.4 | 11.8 |
| Of that, opening phones' reads | 0.1 | 1.0 | 1.4 | 1.8 |
| Of that, subscriptions and registrations | 0.8 | 1.2 | 1.8 | 1.1 |
| Messages' proofs | 2.3 | 1.6 | 0.6 | 1.3 |
| Admissions' proofs, mostly forged | 0 | 3.0 | 3.3 | 1.0 |
| Threads for disks | 1.8 | 1.6 | 1.4 | 2.8 |

The last relays are those of the hubs, which coordinate, and are the fanouts and second hops too. A message adds little to such a relay: 1,000 a second take about an eighth of its core.
So a fifth of a core of other work used to displace half of the messages. Without new load, the backlog drained at 600 a second while the mean relay was at 33% and the busiest at 49%.

## Changes

| Cause | Change | Evidence |
|---|---|---|
| Slots, lost packets and other work delayed votes by 40 to 60 ms on relays that were far from full. That was the retries' whole target. | Heartbeats carry each relay's load. On busy relays the targets rise by 60 ms for new messages, and to 115 ms for retries, or 65 at saturation. | The first four ran together: 2,900 a second in the flood instead of 1,500, and a drain of 2,000 instead of 950. The loss still fell to 420. |
| Bots took a fifth of each core. | A saturated relay charges each stranger's handshake 5 ms more, and refunds that at the admission. | Forged admissions fell from 6,100 to 2,300 a second. |
| One frame that waited 150 ms for a lost packet made a link slow for 120 s. Slow links start each burst slowly, which delayed further frames, so the state never ended. | An uplink that has carried 4 Mbit/s needs a delay of 700 ms, and remembers it for 10 s. | Slow links fell from 97 to 14% at the full load, and ended after the drain. |
| The nearest validators got all votes. | A validator counts as 4 ms farther for each percent of load over 90. | Not measured alone. In the model of a loss, eight seeds recovered equally soon with and without it. |
| Late pongs got up to six busy relays marked. Those then idled at 30% while their phones moved to the others, and one run collapsed before the loss. | A saturated relay reports as congested, so that the rule for a fifth of the relays applies. | No marks in six runs. The loss kept 1,200 a second, against 420 with one mark on similar machines, and 110 to 240 with six on slower ones. |
| Rounds of 50 ms gave the peers' frames 10 ms, so votes waited for up to 4.7 s. | A backlog gets as much time as the rest of the round. | Off and on, on two sets of machines: 1,743 and 1,377 a second in seconds 50 to 60, and 201 and 933. The mean backlog was up to 195 and 1,559 frames without it, and 34 with it. |

## What failed

- **No slow links at all.** The queues of large frames grew to 6 MB per relay, timeouts repeated their payloads, and the rate stayed at 700 for 30 s. That run also had higher targets.
- **A queue of their own for votes.** Two pairs of runs showed no gain.
- **A retry target of 65 or 55 ms on every relay.** `backlog_uses_the_spare_capacity_beside_new_messages` then fails in four and in one of 20 seeds. Its relays report no load, so it does not cover the
  allowance. The next section has new messages' latency on real relays.
- **The former 40 ms on idle relays.** After other changes had shifted the phones' draws, one seed of that test had a p99 of 759 ms against its limit of 757. With 42 ms one had 800, and with 35 and 37 ms one did not drain in time.
  With 39 and 44 ms all passed, and 44 was kept. So that value was chosen by this test, whose margin is within the chance of one seed.
- **No new view after a refusal that the phone's view explains.** The model recovered no sooner.

## Result

[The manual](../docs/performance.md#overload) has three runs each of 0.4.0 and `692b997d`, in turn on two sets of machines. Those were quieter than the ones above, and carried the offered load before the flood.
So 0.4.0 fell less there, and these runs do not reach 1.4 times the capacity. Accepted per second:

| Seconds | 20 to 30 | Flood, 30 to 40 | Loss, 40 to 50 | 50 to 60 | 60 to 70 | Drain, 70 to 80 | 80 to 90 | 90 to 100 |
|---|---|---|---|---|---|---|---|---|
| 0.4.0, first set | 2,977 | 2,869 | 1,814 | 1,370 | 2,379 | 1,041 | 1,036 | 1,097 |
| New | 2,999 | 2,908 | 1,979 | 1,848 | 3,038 | 1,964 | 737 | 388 |
| 0.4.0 | 2,968 | 2,865 | 1,877 | 1,331 | 1,914 | 1,094 | 922 | 732 |
| New, second set | 2,992 | 2,925 | 2,529 | 3,210 | 3,057 | 643 | 300 | 293 |
| 0.4.0 | 2,964 | 2,935 | 1,908 | 1,846 | 2,760 | 1,213 | 705 | 524 |
| New | 3,041 | 2,937 | 2,159 | 2,708 | 3,205 | 1,296 | 340 | 335 |

The new code's backlog was gone by about second 90, so its drain shows no capacity. New messages of seconds 70 to 80 had a p99 of 1.6, 4.2 and 1.8 s in the median second, against 2.0 to 2.2 s with 0.4.0, and 1.5 s before the load.

The runs ended 30 s after the load, before the copies between devices were due. So the checker reports late or awaited deliveries in all six: 177 to 194, against 2,361 to 3,925. None was lost.
Of 40 that it described, 39 were such copies. The full `new-year.toml` and `volunteers.toml`, with a drain of 80 s, had no violation.

A reviewer calculated that the deposit would cut a newcomer's chance at 1,100 dials a second from 99 to 50%. It now leaves one turn for five sockets, which waives it in such a flood.
That limit and [the report of a full link](bugs/nearly-full-link-is-marked-late.md) came after these runs.

## What stands in the way

- **The first 15 s after a loss** keep 60 to 79% of the best rate, and 30 to 55% on busy hosts. The goal is 70%. The phones then cause 7,000 subscriptions, 15,000 registrations and 22,000 views a second, mostly on the
  hubs. Nothing moves a fanout or a second hop to the relays outside the hubs, which stay at 45 to 65% of a core.
- **A large backlog drains at 45 to 60% of the best rate** on busy hosts, against a goal of 85%. The returning phones' reads then take about a fifth of the CPU time, and stores refuse up to a third of them.
  A message also stays with its id's cell, so the slowest cell drains last.
- **One silent relay can start a storm.** In a run of `volunteers.toml` on busy hosts, one or two small relays seemed unreachable just before an epoch. Alerts and refusals then caused 107,000 views a second, and acceptance
  fell to a sixth for 4 s, and stayed low for 15 s. Each of a phone's three proxies alerted it, and each alert asked all three; [a third of those views are gone](bugs/alerts-multiply-views.md). Four of the twelve phone machines were starved, which can have prolonged it. A later run on
  quieter hosts had no such fall.
- **Not tried:** a loaded store that yields reads to messages, and a fanout or second hop that is drawn by load.
