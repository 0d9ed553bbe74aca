# Idle traffic and catch-up

Figures come from the scripted network in `crates/selkie-client/tests/core` (400 relays, virtual time) unless stated.

## Idle

Every epoch needs a new subscription, which would wake the phone at least 60 times an hour. The proxy holds five
epochs' subscriptions and their routine replies instead. Five is a trade: a paused proxy is noticed only at a wake-up.

| Version, 8 channels | Bytes per hour | Wake-ups per hour |
|---|---|---|
| First measurement, one hour | 17,506 | 12 |
| The script ends each connection in the hour after its admission, as proxies do; six hours | 30,333 | 16 |
| The script also sends held replies before it closes, as proxies do | 24,523 | 16 |
| After a reconnection, an idle phone marks its current subscription as held too | 24,543 | 14 |

The first figure was wrong because the script was kinder than a relay, and the second because it was harsher. Only the
last row changed the client. The test once demanded that an idle phone never reads from a store. That is false: a
connection that ends between an epoch's seal and its completion leaves a hole.

## Catch-up

A day of 50 channels is 72,000 prefixes, each to be read from two complete stores within 3 s.

| Option | Verdict |
|---|---|
| Bodies from one store and ids from another, at once | Not built. One round trip, but a third request when they differ, and two code paths. |
| One store after the other, naming the ids received | Chosen. Two round trips and one code path. Each body is downloaded once. |

All holes of a wave rank the stores in one order, nearest first, so they gather at the stores that rank first in some
group. That gave 202 requests for two waves on 400 relays, 2.7 MB in all, and 0.65 s from `resume` with 50 ms to the
proxy and no further delay. Against nine real relays on loopback, a release build read an empty day in 0.36 to 0.41 s
and used about as much CPU time.

Across world latencies it needs relays that hold a day. Letting them reconcile 1,440 empty epochs would take about half an
hour by calculation, since each costs several round trips, so `selkie-sim catch-up` writes complete epochs to their disks.
The expectation was a miss in large networks, where the reads outnumber a connection's 64 open requests. There was none:
1.9 s at worst with 40 relays and 2.0 s with 200, of which 0.6 to 1.1 s pass before the phone is admitted. The client was
not changed. 400 relays were not tried.

The phone does not compare a store's listed ids with what it delivered. A store that lies can as well list nothing, so
the check would catch nothing that the second store does not.

## The open epochs

In 1 of 5 resumes on a devnet, `wait_until_caught_up` returned up to 1 s before the fanout had replayed a message of the
open epoch. The counts below are computed for 8 channels and one open epoch.

| Option | Cost | Decision |
|---|---|---|
| Stores and the fanout mark the end of a replay | Up to 56 frames between relays for every reconnection | Rejected: the answer would also rest on one relay |
| Every first round reads the open epochs | Up to 32 reads for every resume | Rejected: a store would see the proxy of a phone that is about to send under the tag |
| Each call reads the open epochs | Up to 32 reads for each call | Chosen |

No store is complete before the seal, so a call asks four of the seven, which intersect every write quorum. After the change,
15 of 15 resumes through the Python bindings had the message, 59 to 88 ms after `go_online` (test build, busy machine).

That version had three faults:

- **It returned after any round,** even if the only four stores with a message had been silent. A request now stays pending through the
  retries. With fewer than four stores reachable it reads nothing until one returns.
- **A process that does not own the home** cleared a flag in the lock file, which the owner could set again from its earlier state. The
  owner now answers each request's datagram.
- **Stores saw the proxy beside a current prefix.** A marker from the fanout would rest on one relay, a census by fanout and witness needs
  seven listings per padded tag from each, and a throwaway proxy costs a proof. These reads now take a second hop in the store's region,
  for two more frames each. Frozen epochs stay direct, because they carry the bytes: about 0.9 KB per message at the peak, by calculation.

## Runs on real processes

The last row is from the work on 0.2.0, and the others are from `6a3a3ed`.

These come from `selkie-sim catch-up workloads/catch-up.toml`, and from a copy with `relays = 200` and `seed = 8`: relay
processes under the world's latencies, on 10 virtual AMD EPYC cores, one run each. Sixteen phones return one after another
from a day offline, each with 35 to 60 channels and 700 to 1,250 messages. The times run from `resume` and include a real
admission proof. The links have no bandwidth limit, and the relays have no other load and hold only these messages.

| Relays | Admitted, at most | Has every message, p50 and max | Every epoch complete, p50 and max | Sent, received |
|---|---|---|---|---|
| 40 | 1.0 s | 1.6 s, 1.9 s | 1.7 s, 1.9 s | 1.5 MB, 1.2 MB |
| 200 | 1.1 s | 1.5 s, 1.7 s | 1.8 s, 2.0 s | 2.0 MB, 1.2 MB |

On an uplink of 10 Mbit/s, those requests alone take 1.2 to 1.6 s to send.

These come from a release build against `selkie devnet` (9 relays, loopback) on a 32-vCPU AMD EPYC virtual machine that
was busy with other work.

| Case | Cost |
|---|---|
| One `selkie send` process, with its proof (`time`, 5 runs) | 0.47 to 0.56 s, 22 to 30 MB |
| `selkie listen` reads 72,000 empty channel epochs, a day of 50 channels (4 runs) | 0.36 to 0.41 s |
| With a million messages: 50 entries of history, `peek`, `leave_channel` (test build, one run of `cargo test -p selkie-client --lib -- --ignored --nocapture million`) | 0.5 ms, 0.05 ms, 3.3 s |

## Figures in virtual time at `f1f8b4d`

These count frames without TLS and TCP, among 400 scripted relays 50 ms from the phone, in virtual time:
`cargo test -p selkie-client --test core -- --nocapture idle_phone fifty_channels thousand_channels`.

| Case | Cost |
|---|---|
| Idle with 8 channels, mean of 6 hours | 36 KB and 14 wake-ups per hour, and at most 2 admission proofs |
| Catch-up of 50 channels after a day, 500 messages | 203 reads, 2.7 MB, 0.65 s from `resume` |
| Joining 1,000 channels in 10 s, among 30 real relays | 97 KB |
