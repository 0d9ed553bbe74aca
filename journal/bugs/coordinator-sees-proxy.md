# A coordinator links a member's messages by their proxy

Found by [the privacy audit](../privacy-audit.md#the-proxy-that-a-coordinator-sees). No log or message names the proxy, but a modified
coordinator can record the link on which each message arrives.

A second hop removes the leak. It was reverted once for two missed deadlines, and came back with
[faster failover](failing-seeds.md#with-the-second-hop-and-distant-fanouts).

## What was built

Among 20 relays or more, each request takes a second hop. The phone draws it outside the validators and stores, near the coordinator,
and without regard to its proxies. If it draws the request's own proxy, that sends the same frame as any hop. Excluding the proxy would
reveal it by its absence. The hop has a field of its own, so a 0.2.0 proxy ignores it and still delivers the message.

| Part | Rule |
|---|---|
| Bans | A report of an invalid proof counts for its hop and coordinator together. Both get no further message, and three disjoint pairs ban. |
| Refusals | The hop is among the possible authors of an unsealed one. A retry takes a new hop. |
| Floods | Once a coordinator refuses a proxy's message as overload, the hop throttles that proxy for 5 s, to 200 a second over all hops. A fixed rate would be either below an honest proxy's among 20 relays, or above a coordinator's capacity among 400. |
| Memory | Open streams count by size, with a share for each proxy and each target. |
| Failover | The hop confirms a small message at once. Without that, the proxy refuses it after a round trip and 80 ms, at most once a second after a burst of 32. |

Simpler designs were dropped on paper. A proxy that draws the hop does not know the stores. Another proxy of the phone as the hop is as
stable as the first. Retries without a hop would let a slow validator provoke the leak.

| `workloads/privacy.toml`, real processes | Before, from the audit's journal | After |
|---|---|---|
| Right two-way guesses by the coordinator's link | 70% | 50% |
| Matching pairs that have the same sender, among 128 phones | 1 in 40 | 1 in 174 |

That run cost 29.7 KB per message, against 28.5 in the earlier one. In the failover simulation the fault-free p99 went from 390 to 400 ms.
`liar.toml` at scale 0.005 with 20 relays kept every promise that it tested. The capacity at the peak and a lying proxy's flood were not measured.

## What failed at first

| Test | Result | Cause |
|---|---|---|
| `isolate` 37 | **1,560 ms of 1,500** | An isolated proxy gets no confirmations, and blames the hop. The phone returns to it, and each quick refusal doubles the backoff. The slowest message took six requests, and waited 520 ms before the last. |
| `--zone-cut` 101 | **2.11 s of 2** | Two requests got no answer, and the third left after 1.8 s, once the view showed the cut. That resembles [seed 157](failing-seeds.md#still-open). A hedge delay without the hop's detour changed nothing. |
| `isolate` 6 | 1,580 ms, then 1,150 | A silent hop cost a whole hedge delay, until the confirmation was added. |
| `--zone-cut` 75 | 11.3 s of 10, then passed | [The disputes' interval](dispute-interval.md), a bug of its own. |

The first two passed until that day's changes to the phone's alerts and views. Before those, the worst second of `isolate` 1 to 16 was 1,120 to
1,460 ms without the hop, and 1,110 to 1,520 ms with it. So the hop mostly changes which seeds miss.

## The second attempt

A hop of an earlier build refuses a message as malformed, and two such refusals would reject it for good. That was found by reading. A heartbeat
now says whether a relay forwards messages, and a proxy bypasses one that does not. A refusal code for an unconfirmed hop was not needed: the
first three refusals as unreachable add no backoff.

`workloads/privacy.toml` on real processes gave 50% right two-way guesses by the link, and 1 right match in 172. It kept every promise that it
tested, at 31.9 KB per message. A phone of 0.2.0 chatted with a new one over 20 real relays, also with two of them paused.

Three gaps remained:

- A hop that is also a fanout of the tag can match the request with the delivery by time, as a proxy can.
  That is [fixed for the hop](second-hop-is-fanout.md).
- A hop throttled only after a refusal, so a lying proxy got [a burst](burst-through-second-hops.md) through each hop every 5 s. That is fixed.
- In a split run the audit knows a message's proxy only if its hop and coordinator share a machine.

## The fanouts' regions

A store singled out 3.2% of channels among 20 relays, by the regions of their fanouts. With
[fanouts from every region](../fanout-regions.md#fanouts-that-ignore-the-phones-region) it is 0.49%.

**Tests.** `coordinator_gets_a_message_from_its_proxy_only_by_chance`, `fanouts_are_drawn_from_every_region` and
`message_bypasses_a_second_hop_of_an_earlier_build`.
