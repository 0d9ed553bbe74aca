# Failure detection with few pings

## Problem

Every relay pinged every other once in 5 s, and once a second while it sent to it. Among 400 relays that was 6.9 frames
per message at the peak. Pinging less is not enough by itself: phones choose ids by their proxy's list of unreachable
relays, and coordinators choose stores by their heartbeats.

## Design

Each relay monitors the next three reachable ids and reports a loss to all, who then ping that relay themselves. A monitor
that loses a relay also pings everyone, because in a partition most of the other side has no monitor on this one. A state
change is pushed, and a peer that stays silent after a request is probed. All other peers share ten pings a second.

## Frames

Pings and pongs per message in `message_cost --relay-rate 50 --max-latency-ms 150`, which counts in virtual time. Multiply
by 25 for pings per relay and second.

| Message path | Pings | 9 relays | 80 | 400 |
|---|---|---|---|---|
| Ring | Before | 0.64 | 2.25 | 6.68 |
| Ring | Probe with a request, if the peer has been silent for 0.5 s (`5b42a59`) | 0.64 | 1.36 | 4.05 |
| Cells | Before | 0.63 | 1.61 | 6.90 |
| Cells | **Probe 450 ms after a request** | 0.65 | 1.35 | 1.71 |

The runs measure 2 s, and those of cells at 80 relays 16 s. All links of the benchmark start together, so idle pings come in
rounds, which a short run hits or misses: over 2 s the cells at 80 relays gave 1.68 and 2.05. The new rows at 400 relays miss
their round, which adds 0.4.

The wrong guess was that a loaded network keeps its links busy. Among 400 relays they are often silent for half a second.

## Detection

A throwaway model ran the detectors alone: one-way latencies of 25 to 150 ms, 14 neighbors, and five relays that go silent one
after another. Loaded relays sent 400 requests and 800 other frames a second to random peers. Times are until each other
relay takes a silent one for unreachable, among 400.

| | Pings per relay and second | p50 / p99 / maximum, ms |
|---|---|---|
| Before, idle | 105 | 3,000 / 5,575 / 5,725 |
| Before, loaded | 175 | 1,300 / 2,550 / 3,875 |
| Probe after 500 ms, monitors every 500 ms, loaded | 45 | 1,375 / 1,875 / 1,925 |
| Probe after 350 ms, monitors every 500 ms, loaded | 59 | 1,350 / 1,875 / 1,900 |
| **Probe after 450 ms, monitors every 250 ms,** loaded | 51 | 1,325 / 1,700 / 1,725 |
| The same, idle | 49 | 1,375 / 1,700 / 1,725 |

The loaded median is one tick slower. If only one quiet link fails, no monitor notices, and the probe can leave 450 ms later
than before. Reporting a pong that is merely late was rejected on paper: at 0.5% loss each relay would get 24 reports a second.

## What depended on frequent pings

- A link closed after 10 s of silence. Now that counts only while a ping is unanswered.
- A relay tells from a third of the heights that it lags. Two peers that are ahead make it renew all of them.
- Clock samples are up to 40 s old among 400 relays, so wall clocks steer by about 2 ms per second, still far above any drift.

## The cost of a tick

Each tick scanned all peers three times, and the directory once. In a profile of 1,000 starting relays on [the harness](harness.md), the
detector's scan took 24% and the directory's 9%. A tick now visits the neighbors and the peers with something pending, and heights
have an index. Idle pings take turns, so a relay no longer sends all of them in one tick.

The first version gave a turn to a peer that had been pinged a second ago, which delayed the news of a state change. A turn now
skips a peer for 2.5 s. The change also moved `busiest_relay_lies` over its limit of 1.2 times the healthy p99. Seeds 1 to 5 gave
1.13, 1.30, 1.16, 1.27 and 1.15 without it, and 1.22, 1.31, 1.39, 1.20 and 1.12 with it, so the limit was met by chance. After the
coordinators' changes up to `5abb922` the test's seed gives 1.15. The liar still delays about 1% of the messages after 10 s.
