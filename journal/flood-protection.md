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
