# Failover on the phone

## Problem

With a tenth of the relays down, 99% of sends should be accepted within 2 s. A killed relay closes its connections,
which is easy. A paused one keeps them open and says nothing. The member has only 20 ids per epoch, and at peak it uses
all of them, so a retry that takes a new id delays some later message by up to a minute.

All figures here come from the scripted network in `crates/selkie-client/tests/core`: virtual time, 50 ms to the proxy,
200 ms per proof. Its pauses are never detected by other relays, which is harsher than a real network.

## Design

The core is level-triggered. After each burst of events every part looks at the whole state, does what is due and notes
its next deadline. No part has timers to cancel, so a closed connection only has to fail its open requests.

A hedge sends the same bytes to the next coordinator, through the standby proxy. It costs no id and no proof.

## What the test found

The test pauses or kills three of 30 relays, always including the phone's first proxy, and expects each of 10 sends to
be accepted within 2 s, for 20 seeds. No run with killed relays failed. The first version failed three times with
paused ones, each time for another reason:

| Seed | Cause | Change |
|---|---|---|
| 1 | Not traced. By reading the code: a paused proxy still counted as the one outside the message's groups, and tree requests were hedged after 1, 4 and 9 delays. | A proxy with an overdue probe counts as missing. Tree hedges wait 1, 2 and 3 delays. |
| 9 | The replacement proxy was paused too, and only a phone's first dial was hedged. The send waited for the 6 s connect timeout. | Every dial gets a competitor after 500 ms. |
| 13 | The proxy and the standby were both paused. The tree request went back and forth between them. | A late request probes all proxies, and the phone dials when none answers. |

The wrong guess behind all three was that one standby makes a second failure too rare to plan for. With a tenth of the
relays down, it follows every tenth first failure.

A later run showed a fourth gap. A fanout that never confirmed a held subscription was noticed only after the epoch's
seal, because the proxy holds confirmations back to let the radio sleep. An active phone now probes its proxy when the
confirmation is due, and the probe's answer proves that everything held back has arrived.

## When to take another id

| Option | Verdict |
|---|---|
| On every `no_quorum` | Not built. The refusal can be about the stores, which no id changes, so one blocked channel would use up the quota. |
| Only when the proxy's view shows that the validators lack a quorum | Chosen. With four of a tag's stores dead, 20 queued messages bound one id in 25 s, and all 20 were accepted in the same epoch after the repair. |
| Also after five refusals that the view does not explain | Added, once per message and epoch, while more than half of the quota is spare. The first version counted unbound ids, so messages that switched together overshot (11 ids for 8 messages, against a limit of 10). It now subtracts the waiting messages. |

## One lying proxy

A proxy's view is unsigned apart from its checkpoint. A false time, or a false list of unreachable relays, would block
the phone for as long as it kept that proxy. The phone now asks all its proxies, takes the list with the fewest
entries, and takes the time from another proxy after `bad_epoch`. Intersecting the lists was rejected: proxies on two
sides of a partition would together show a whole network, and the phone would bind ids that have no quorum.

## On real relays

One run of `selkie-sim` (development build, 16 vCPUs of an AMD EPYC) had 40 relays on world latencies, 400 phones and
120 messages/s for 110 s, with simulated proofs on all phones but one and `prepare` before each send. A tenth of the
relays were killed for 20 s, and later a tenth were paused for 20 s. All 13,217 messages were accepted: p99 647 ms,
maximum 1,984 ms. Delivery had a p99 of 502 ms and a maximum of 6,311 ms, and registration a maximum of 6,868 ms.

The slow deliveries all fell into the first seconds of the pause. A subscriber probed its silent proxy after 4 s and
then waited 3 s more to close it. Subscriptions now move to the standby as soon as the probe is overdue, which takes
under 4.5 s in the scripted network. A registration now asks another relay after 2.5 s instead of 10 s. The run was not
repeated after these two changes.

## A proxy's time that is too early

With the simulator's lying proxy, `workloads/liar.toml` at scale 0.005 kept every promise, but 20 messages stayed pending for
up to 221 s. The inferred cause, which a scripted test reproduces: a time several epochs back lies in epochs that the phone
has pruned, so it has no usable id, sends nothing, and gets no refusal that would correct it. The phone now distrusts a time
that is over 15 s behind a signed checkpoint. That helps less in a network whose checkpoints are minutes apart. The workload
was not run again.

## Failing over within a second

The figures come from `selkie-dst`'s `failover` tests: 80 real relays and 400 phones in virtual time, without CPU time.

| Fault | Before, seed 1 | After, seed 1 | Seeds 1 to 5 |
|---|---|---|---|
| A tenth pause, worst second's p99 | 3.0 s | 1.1 s | 1.1 to 2.0 s |
| A tenth are isolated | Undelivered after 12 s | 1.3 s | 1.2 to 3.9 s |
| The hub eu-west crashes | Undelivered after 10 s | 0.8 s | 0.7 to 1.0 s |
| Idle phones' relays pause, slowest | Undelivered after 11 s | 0.6 s | |
| Every relay restarts, slowest | 5.5 s | 5.6 s | 5.0 to 5.7 s |
| The busiest relay lies, p99 over the healthy one | 1.44 | 1.09 | 1.13 to 1.30 on an earlier commit |
| It withholds, slowest | 1.6 s | 1.3 s | |

| Cause | Decision | Rejected |
|---|---|---|
| A sender noticed a paused proxy only at its first hedge. The guess, two paused coordinators, was wrong. | A probe follows each new message. | An earlier hedge, which healthy messages would trigger |
| A subscriber cannot tell a paused proxy from a quiet channel. | Its other proxies watch a block of relays around it, for 130 bytes an hour. | Probes every 0.7 s, for the radio. Naming the relay, which links an address to a proxy's requests. |
| Both of two proxies fail for 1% of the phones, which is the p99. | Three for an active phone: 1.7 to 1.35 s. | |
| Far monitors time out late. | Two of three are in the region, and a second report shortens the ping's timeout. | Pinging every fanout, which grows with the region |
| Phones dialed a crashed region's relays one by one, and believed their isolated proxies' views. | Dials in pairs, which ignore the view. | |
| A paused coordinator's messages overflowed the next one's retry window. | A replacement keeps its priority: 7.6 to 1.5 s on nine real relays, one run each on a busy host. | |
| After a restart, redials multiplied shed connections. | None for 30 s. With 555 phones per real relay: 4.4 connections each, and the slowest message 10.4 s. | |
| A late voter, attester or entry store was chosen again. | It goes last for 30 s. | Phones remembering a bad coordinator, which could then recognize its victim |

### Congestion

On 80 real relays with saturated links, five times the peak collapsed to 2,200 messages/s amid subscriptions and replays. With a CPU
clock, the harness slowed as much without the probes, alerts, short timeouts and demotions. With one queue of 100 KB/s per relay, 400
phones sent 2,285 subscriptions in 20 s, and 1,817 with the phone's failover budget. Most came from proxies ending the streams of
a fanout whose frames still arrived, which they no longer do: 506. Throughput in that model stays near zero, so the collapse is not
shown to be fixed here; [flow control](flow-control.md) followed.

### Misses

[The next round](slowest-messages.md) traced most of these.

| Miss | Cause |
|---|---|
| On 80 real relays, before the priority, redial and congestion changes: pause 2.7 s, region 13 s, restart 17.7 s | In the region's crash, a third of the messages were refused as overload. The others were not traced. |
| Seed 4 | Four seats of one cell fail, and the phone takes another id only after several requests. |
| Seed 5 of `isolate` | Requests alternated between two isolated proxies. Both are now left out; the seeds were not run again. |
| A proxy or fanout that silently drops deliveries | Only the witness shows it, after the epoch. |
| An idle phone whose two proxies pause together | Nobody alerts it. |
