# Sharing a relay among unauthenticated connections

## Problem

At peak each relay sees about 1,100 hostile connections per second, and a handshake with a forged proof costs it most of
a millisecond. With 200,000 sources each one is slow, so a rate limit per address catches nothing, and round-robin among
prefixes gives a newcomer the same chance as a bot.

## Design

One gate, before the handshake, hands out turns from a CPU budget. Sources are ranked by their recent use, and some turns
are drawn by lot. A lottery at each stage (handshake, view, tree, admission) was rejected on paper, because the chances
multiply. Proof of work was rejected too: at 50 ms a puzzle, 200,000 machines solve 4 million per second, so it would
stop only bots that do not bother.

## Runs

`botnet.toml` at `--scale 0.0225` (9 relays with the peak's load each), shortened, on 16 virtual cores of an AMD EPYC
shared with the load generator. One new member in four has a bot's address. Each row is one run and includes the changes
above it; the changes within a row were not measured apart. Without attacks, delivery p99 was 452 ms and the slowest
join 3.0 s.

| Version | Delivery p99 | Slowest join | Notes |
|---|---|---|---|
| Fixed cost of 150 µs per handshake; admission thread at nice 10 | 518 ms | 6.3 s of 33 | A third of the run had no attack. 26,347 admissions found the queue full |
| Measured CPU time; normal priority; logarithmic scores; newest first | 488 ms | 36.7 s of 84 | No admission found the queue full |
| The phone races four dials; lottery on every second turn; 256 waiting sockets | 508 ms | 6.9 s of 84 | |

## Wrong guesses

- **That a handshake costs 150 µs.** On this machine the X25519 ladder alone took about 90 µs, and the flood took the
  main thread to 95%. The gate now charges what the thread clock shows.
- **That low priority protects members for free.** The starved admission thread used little CPU, so the budget let more
  handshakes through, and honest admissions were refused at its full queue.
- **That the relay alone can get a phone behind a bot's NAT in.** An honest budget made the odds per attempt worse, and
  the phone's exponential backoff turned that into 37 s. Its own retries also raise its address's score. The cure was in
  the client.
- **That shedding a socket is free.** With both floods aimed at one relay (9,900 connections/s), it accepted about
  7,000/s within 20% of a core. The backlog overflowed, and the simulator's probe, which needs a new connection for each
  root, reported registrations visible there after 15.7 s. Shed sockets now bypass the async runtime, and the budget is
  45%. The next run had no violation and no attempt timed out. A flood twice as fast may overflow it again.

## At scale 0.05

On 32 cores (`c980b38`), `botnet.toml` raised delivery p99 from 597 to 720 ms, 1.21 times, with everything accepted and no
violation. A newcomer took 9.9 s at p99 against a goal of 5 s, while the median did not move. We take the tail to be the
newcomers who share a bot's address and so compete by lot: relays closed 70% of the bots' attempts unanswered. That was not
confirmed or profiled. The whole flood at one relay was not run at this scale.

## Where a newcomer's time went

A temporary patch logged each newcomer's stages and dials. The workload was `botnet.toml` at `--scale 0.0225`, cut to 55 s
with the attacks in the last 50, with 35% of the messages, no real prover and 8 times the joins. Relays and generator
shared 10 virtual cores and kept about 9 busy. Each row of this and the following tables is one run. Times are median /
maximum in ms, on `2bded76`.

| Newcomers | Register | Connect and be admitted | First message | Total | Dials |
|---|---|---|---|---|---|
| Before the flood (19) | 1,435 / 1,768 | 92 / 453 | 391 / 704 | 1,878 / 2,752 | 3 / 3 |
| Own address (165) | 1,403 / 9,938 | 626 / 19,390 | 471 / 852 | 2,449 / 23,146 | 4 / 90 |
| A bot's address (55) | 1,936 / 5,130 | 1,351 / 7,032 | 571 / 927 | 3,845 / 8,659 | 16 / 53 |

The quiet path is mostly the registration's wait for a checkpoint, and leaves 2 s for the flood. We left it alone. The guess
that the tail is the shared addresses was half right. The three slowest newcomers had their own address and came in the
flood's first second, when no bot had a score yet. They lost a few dials, their retries ranked them behind the bots, and
the queue evicted high scores before the lottery could draw them. Each failure also sent the phone to a more distant relay,
where a draw takes longer.

## Changes, one at a time

The same workload, on about `d7fa7e2` with temporary switches that each turn one change off. "Served" counts the 450,000
`invalid_proof` attempts that got an answer, at the same CPU budget of 20%.

| Version | Newcomer p99 / maximum | Median dials behind a bot's address | Served |
|---|---|---|---|
| Before (`2bded76`, 30% of a core; the generator skipped 18%) | 10.1 / 23.1 s | 16 | 102,499 |
| All changes | 3.4 / 3.9 s | 24 | 121,097 |
| No redials at the same relay (and no racing of four relays either) | 15.7 / 33.6 s | 10 | 120,845 |
| Lottery over the whole queue, not its newer half | 3.9 / 4.3 s | 41 | 111,586 |
| Admission batches do not wait for eight proofs | 3.7 / 4.4 s | 38 | 73,521 |
| 256 waiting sockets, not 128 | 3.6 / 4.7 s | 31 | 108,784 |

Redials are the cure. The other three make them cheaper; their effect on p99 is about the noise of one run. Full batches
let the budget fall from 30% to 20% of a core, which members get.

Fast redials are only for a phone that has just arrived. In an overload, 6,000 phones that had lost their proxies were seen
to dial 8,000 times a second under the old rule, and among honest phones more dials only move the wait to someone else.

Not built: opening the proxies while the registration is pending. It would hide one or two draws, but two more relays would
learn that an address has just registered, and the goal is met without it.

## The whole flood at one relay

| `botnet-one-relay.toml`, cut as above (9,900 connections/s) | Busiest relay | Delivery p99 | Newcomer p99 |
|---|---|---|---|
| Accept and shed everything, within 45% of a core | 77% | 498 ms | 2.8 s |
| 15% of a core, then a socket filter drops SYNs other than those of relays | 63% | 504 ms | 4.2 s |

At this rate the filter is a trade: the flooded relay's own newcomers lose half a second twice. We chose it because its cost
does not grow with the flood. At scale 0.05, twice the rate, accepting everything would take most of the 45% or overflow the
backlog for relays too; that variant was not run. On loopback the sender pays for a dropped SYN, which flatters the filter.
Two listeners with `SO_REUSEPORT` were rejected on paper: a second relay could then bind the same port without an error.

## Held connections broke P1

`botnet.toml` never fills the connection slots, so we tried `connection_flood` alone: 5 relays, 1,125 connections/s each, from
2,250 addresses. A socket that sends nothing costs almost no CPU, so the gate let about three quarters through, and each evicted a
connection. A newcomer behind a bot's address was safe for 512 arrivals, less than its registration takes.

| Version | Newcomer p99 | Late registrations |
|---|---|---|
| 1,024 slots, the newer half protected, turns limited by CPU only | 14.3 s | 9 |
| 2,048 slots, three quarters protected, at most 500 turns/s | 3.4 s | 0 |

That flood no longer fills the slots. The 3 s that hold against one that does follow from the constants, and a compile-time
assertion keeps them.

## The generator

The floods divided 10,000 file descriptors by their rates. The connection flood got 909, held each for up to 5 s, and skipped
half of its turns. They now share one pool. Between machines each attempt also called the resolver. An attempt costs the
generator about 300 µs, half of it in the kernel, with no function above 6%.

## On separate machines

Scale 0.05, cut to 55 s as above but with all messages: four machines of 8 virtual cores for the relays and three for the
load, linked by user-space tunnels. Bots have only their machine's address there, so the two placements bracket the loopback
case. Delivery p99 in such short runs varies by hundreds of milliseconds between seconds.

| Version | Bots run on | Newcomer p99 | Delivery p99, and without attacks |
|---|---|---|---|
| `efca93f`, 30% of a core | Two machines of their own | 2.7 s | 716 ms, 732 ms |
| The same, all at one relay | Two machines of their own | 2.7 s | 803 ms, 732 ms |
| The same | The phones' machines: every phone shares a bot's address | 3.6 s | 1,504 ms, not run |
| `ad49159` with 20% of a core | The phones' machines | 4.1 s | 1,053 ms, 620 ms |

If every member shares a bot's address, each message that needs a new proxy waits for a draw, and delivery p99 misses 1.25
times. At full length on about `d7fa7e2`, with two machines each for phones and bots, `botnet.toml` raised delivery p99 from 604 to
693 ms and the newcomers' from 2.8 to 3.0 s.

## The final runs at scale 0.05

On one machine of 32 cores (`736dc97`), newcomers met their goal at 3.5 s, and delivery p99 missed its own: 802 ms against 539,
or 1.49 times. It had been 720 against 597 with half of the held connections and two proxies for each phone. We did not
repeat the run, and the cause is not isolated. What is known:

- The median rose by 17 ms, and the median of the flood's per-second p99 from 554 to 655 ms. Seconds with a p99 above 800 ms
  went from 10 to 24 of 120.
- In a sample during the flood the machine was 10% idle with 8% of its time stolen, and the bots used 6.4 cores.
- One late message to a broadcast channel is a quarter of a percent of all deliveries, so four of them can set the p99.
  `peak.toml` itself gave 539, 604 and 680 ms in three runs on different machines and commits.
- Among 20 relays a message sometimes needs a new proxy. Under the flood that dial can be shed, and its admission waits for a
  batch. Giving addresses with a recent admission the first turn is the next thing to try.

The whole flood at one relay gave 1.16 times. The kernel dropped 76% of the attempts. The bots give up on a SYN after 200 ms
and do not retransmit it, which real ones would.

`heavy-users.toml` (`3e0a98f`, separate machines) changed delivery p99 from 680 to 651 ms, which is noise, and the median from 309
to 319 ms. The byte quota ended 1,174 of the readers' 1,199 turns. One honest catch-up took 10 s, and we did not find out why. A
channel faster than 200 messages per second was not run.

## Where the tail was

A temporary patch logged each phone's dials, requests and deliveries. The workload was `botnet.toml` at scale 0.05, cut to 110 s
with the attacks in the last 60, on 30 virtual cores with IFMA beside builds, which raised every latency. Each delivery was
assigned to the first stage that took it more than 60 ms. One run for each version.

| Stage | `e1202bb`, no flood | `e1202bb`, flood | `60e6406`, no flood | `60e6406`, flood |
|---|---|---|---|---|
| A connected sender waits for a new proxy: share of all deliveries, and of the slowest 1% | 1.15%, 64% | 0.99%, 69% | 0.00%, 0% | 0.00%, 0.3% |
| A returning sender does | 0.04%, 2.5% | 0.42%, 20% | 0.03%, 2% | 0.09%, 6% |
| A new member does | 0.08%, 3% | 0.06%, 5% | 0.09%, 3% | 0.07%, 5% |
| Generator lag | 0.13%, 1% | 0.17%, 0% | 0.09%, 0.2% | 0.22%, 2% |
| Median of the first row's deliveries | 614 ms | 1,266 ms | | |
| Reconnection p99 of the whole run | | 1,219 ms | | 218 ms |

So the p99 was the time of a dial, with or without bots, and the flood doubled that time. The greedy choice of six proxies left
about 1% of the group pairs among 20 relays without one. Each such message closed a proxy and dialed another at random, and a
dial to another continent outlasted the hedge delay of 500 ms, so it closed a second. Broadcast channels, the guess of the last
section, were not needed to explain anything. The time inside the network was too noisy on this machine to compare: its p99
was 502 and 673 ms in the first run, and 610 and 906 ms in the second.

| Option, in a model of 20 relays | Proxies | Blocked messages | Mean time from phone to coordinator |
|---|---|---|---|
| Greedy | 6 | 0.7% | 79 ms |
| Greedy, up to 8 | 7.5 | 0.05% | 80 ms |
| The smallest, then nearest, set that blocks nothing (chosen) | 5.8 | 0 | 86 ms |
| The set and the proxy with the least expected delay | 6 | 0 | 83 ms |

Eight were built first, and broke the test that allows six. An exhaustive search then showed that any two proxies can be
completed to six that block nothing. The price is more distant proxies: 18 ms at the model's p99 of the messages that were not
blocked. The first version planned only additions, so a failed dial could leave a bad set of six (0.05% of the deliveries
waited); it now keeps only the two oldest fixed. The changes were not measured apart from the members' tier.

Changing the proxies made a failover test fail by chance, and showed that a tree request's hedge could go to the relay that
was already late.

**Members' tier.** Among 200,000 slow bots most have a score near zero, so a score cannot favor members. A permanent exemption
for admitted addresses was rejected on paper, because one stake can be admitted from many addresses; hence credits. A ticket in
the ClientHello would survive a change of address and a bot behind the same NAT, but the relay would have to read every socket
that it sheds. It was not built. Halving the public CPU budget for 35 s of one run moved the median from 386 to 378 ms, and
was not kept.

**Final runs** (`8adfdb0`, an idle machine without IFMA): 1.18, 1.20 and 1.11 times. The old code was not run on that machine.
The relays answered 204,000 forged proofs there, against 590,000 with IFMA, so the lottery is worse and newcomers took 4.3, 4.8
and 5.07 s. In these runs 2, 0 and 3 of 2.64 million SYNs were dropped, so the bots' 200 ms timeout does not lighten
`botnet.toml`. It does lighten `botnet-one-relay.toml`, where retransmissions would be further SYNs for the filter.

## The catch-up of 10 s

The guess was a lost request. With five times the reconnections, the eight slowest of 2,875 catch-ups (3.6 to 7.9 s) were all
those of the busy channel's subscribers, with up to 67 reads each. A read names at most 8,192 known ids and the channel's epoch
had more, so each store sent the rest again. Listing the ids first brought those subscribers to 0.84 s at most in a second run.

That does not make `heavy-users.toml` harmless. Its final run had a p99 of 1,467 ms against 558, and a catch-up of 4.0 s. Two
shortened runs, on the old and the new code, both had bursts of two to four slow seconds, several of them just before an
epoch's end. They were not profiled.

## A really busy channel

`peak.toml` at scale 0.05 with a `busy_channel` attack in steps of 25 s, beside builds, one run each. Delivery p99 in ms:

| Offered per second | 0 | 500 | 1,000 | 2,500 |
|---|---|---|---|---|
| No limit (`e1202bb`), other channels | 656 | 680 | 748 | 979 |
| Limit (`60e6406`), other channels | 514 | 687 | 807 | 9,128 |
| The same, only phones that never send to the busy channel | 522 | 687 | 759 | 768 |
| The same, the busy channel's honest messages | 507 | 823 | 35,475 | 26,861 |

The first row includes the waits for proxies; without them it was 499, 598, 695 and 901 over all channels. So the limit caps
the damage, and below 1,000 per second gains nothing that these runs can show. The 9 s were a mistake: the limit refused with
`OVERLOADED`, after which a phone holds back all its messages. It now refuses with a sealed `QUOTA_EXCEEDED`, which delays that
message alone. A scripted test covers this; the workload was not run again. The run with the limit was observed for only 6 s
after its end, so 57 of those held messages were unresolved, and five deliveries were reported as missing. The three
of them that we traced were reaching their subscribers in the last half second of observation.

A limit that follows the stores' congestion would let a channel use idle capacity, but needs a signal from seven stores to
every coordinator that one liar cannot abuse. It was not built.

## Forged proofs and the channel limit

The limit counted a request before its proof was verified, so forged proofs with a channel's tag got its valid messages refused.
Counting at the verdict fixed that, but let a whole burst pass while it was being verified, and the limit's own test failed.
Counting every unverified request would bring the denial back in a large roster, where the burst is 12. They now count only once
the verified ones have used half of the burst.

## What made the heavy users' tail

All runs had 9 relays on 12 cores with IFMA, beside other work. Each delivery was recorded with its channel and sender, and each
relay's CPU time every second.

The first two runs found nothing. History readers with the busy channel added about ten points of a core to the relays and gave a
p99 of 504 ms. Stalled subscribers with the busy channel, starting 10 s into the run, caused no slow second at their start; that
run's worst seconds (p99 629 ms overall) coincided with attaching a profiler. But a subscription replays the open epoch, so its
cost depends on when it arrives. Started at second 45 of an epoch, five stalled subscribers drove four relays to 100% within
three seconds, and phones unrelated to the busy channel were as late as any. The fanout fetched and checked every stored message
of 64 busy channels as fast as the stores answered. A few such seconds are more than 1% of a run.

| Delivery p99 (worst second at the onset), ms | Before | Paced replay |
|---|---|---|
| Attacks started one after another, the stalled subscribers at second 45 of an epoch | 956 (2,956) | 534 (586) |
| `heavy-users.toml` for 90 s, the attacks starting at second 50 to 57 | 617 (1,219) | 506 (762) |
| The same, an earlier pair | 1,028 (2,598) | 491 (516) |

The 1,028 ms prove little: the generator lagged by 95 ms at its p99 in that run, and the relays' cores were not full. Every run,
`peak.toml` too, has a slow second near second 69, whose cause was not examined.

A budget for all fetches would have put a reconnecting phone's few messages behind a stalled subscriber's thousands in the same
channel, hence the allowance for each subscription. The budget is charged for valid messages and not for requests, or a lying
store could drain it with false offers. The rate of 1,000 per second was the only one tried. Pacing history reads at the proxy
was considered and not built, since no run showed them in the latency.

The busy channel was run again with its sealed refusal, offering 1,000 messages per second until its senders' quota of an epoch
ran out, which it did for about 12 s of 60. The other channels of its senders had a p99 of 677 ms, and unrelated phones 735 ms.
