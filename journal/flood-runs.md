# Runs of floods, heavy users and overload

All are of builds up to `6a3a3ed`, with validators on the ring. The designs are in [flood-protection.md](flood-protection.md)
and [overload.md](overload.md).

## Floods

Each row is one run of `selkie-sim run workloads/FILE --scale 0.05 --drain-s 10` on an otherwise idle machine with 32 virtual
cores of an AMD EPYC **without** AVX-512 IFMA, with 20 relays on one core each. The runs of `peak.toml` and `botnet.toml`
alternated. Proofs were simulated, except those of eight phones. In every run all messages were accepted and no promise was
violated. A newcomer's time runs from its registration to its first accepted message.

| File | Delivery p50 / p99 | p99 against the `peak.toml` above (goal 1.25) | Newcomer p50 / p99 (goal 5 s) | Reconnection p99 | Largest relay |
|---|---|---|---|---|---|
| `peak.toml` | 310 / 562 ms | | 1.8 / 2.9 s | 90 ms | 93 MB |
| `botnet.toml` | 347 / 663 ms | 1.18 | 2.2 / 4.3 s | 104 ms | 94 MB |
| `botnet-one-relay.toml` | 325 / 620 ms | 1.10 | 1.6 / 2.9 s | 576 ms | 92 MB |
| `peak.toml` | 310 / 558 ms | | 1.6 / 2.7 s | 102 ms | 90 MB |
| `botnet.toml` | 348 / 669 ms | 1.20 | 2.2 / 4.8 s | 109 ms | 94 MB |
| `peak.toml` | 312 / 600 ms | | 1.6 / 2.9 s | 108 ms | 91 MB |
| `botnet.toml` | 345 / 664 ms | 1.11 | 2.3 / **5.07 s** | 102 ms | 94 MB |

The floods were 2.4 million forged requests and 240,000 further connections from 10,000 addresses in 120 s, none skipped. One
new member in four shared a bot's address. The newcomers **miss** their goal in one run of three. The bots abandon a SYN after
200 ms instead of retransmitting it. That concerned at most 3 attempts in a run of `botnet.toml`, and 68% of those at one relay.

A channel at its limit still costs a network of 20 relays latency, because it is half as much again as all other traffic.
These are delivery p99s from one run beside other work, on 30 such cores with IFMA, of `peak.toml` at scale 0.05 with a
`busy_channel` attack in steps of 25 s. They cover the phones that never send to that channel.

| Messages per second offered to the channel | 0 | 500 | 1,000 | 2,500 |
|---|---|---|---|---|
| Accepted | | 497 | 514 | 496 |
| Delivery p99 of other phones' messages | 522 ms | 687 ms | 759 ms | 768 ms |

Unscaled, `botnet.toml` overloads the machines of the peak, whose relays have half a core each. The
bots made 99.6% of their 52.8 million attempts. Every honest message was delivered and nothing invalid or excess was, but a
quarter of the messages waited for the end of the flood, and some registrations **broke P1**. That was an earlier build; starved
relays has the current one at a twentieth of the size.

## Heavy users

These runs used `--scale 0.0225` (9 relays) and copies of the workloads that last 90 s, with the attacks from second 30 to the
end. They ran on 12 virtual AMD EPYC cores with IFMA, beside other work on the machine, in a release build without LTO. At that
scale `heavy-users.toml` adds 5 stalled subscribers, 90 messages per second to the busiest channel, and 5 members who read all
history as fast as their quota allows. Every honest message was accepted, and no promise was violated.

| Workload | Delivery p50 / p99 | p99 from second 30: the busy channel | The other channels | Slowest catch-up |
|---|---|---|---|---|
| `peak.toml` | 311 / 510 ms | | 530 ms | 1.1 s |
| `heavy-users.toml` | 308 / 491 ms | 587 ms | 499 ms | 1.6 s |
| `heavy-users.toml` | 313 / 506 ms | 652 ms | 514 ms | 1.0 s |
| `peak.toml`, and a `busy_channel` that offered about 800/s, of which 430/s were accepted | 350 / 904 ms | **5,035 ms** | **700 ms** | 1.9 s |

The p99 of `heavy-users.toml` is within this machine's noise of the peak's, but the heavy users are not free: the p99 of a typical
second rose by about 30 ms when they started. A channel beyond its limit **misses** the goal of delaying nobody. Its own
messages waited for up to 12 s, and the other channels' p99 was 1.3 times the peak's, whether or not their senders also used it.

The whole `heavy-users.toml` at `--scale 0.05`, on 32 otherwise idle cores with IFMA, had a p50 / p99 of 317 / 603 ms and a slowest catch-up of
1.1 s, with no violation. `peak.toml` was not run beside it.

## Overload

`selkie-sim run workloads/overload.toml` confines nine relays to three cores, and prints these figures for each phase. The
runs are from 30 virtual cores of an AMD EPYC with AVX-512 IFMA, with simulated proofs. Builds ran beside them at idle priority,
and the same three cores carried between 1,400 and 2,100 messages per second from one run to the next.

| | Run 1 | Run 2 | Run 3 | Run 4 | Goal |
|---|---|---|---|---|---|
| Best 10 s | 1,524/s | 1,410/s | 1,507/s | 1,616/s | |
| Offered for 10 s | 7,148/s | 7,148/s | 7,148/s | 7,148/s | 3 times the capacity |
| Accepted meanwhile | 1,472/s, 97% | 1,393/s, 99% | 1,461/s, 97% | 1,614/s, 100% | 90% of the best |
| From the send to its refusal at the phone, p99 | 532 ms | 606 ms | 531 ms | 533 ms | 1 s |
| The slowest refusal of the run | 749 ms | **1,267 ms** | 781 ms | 700 ms | 1 s |
| From the send to its refusal or acceptance, p99 | **1,057 ms** | **1,117 ms** | **1,063 ms** | **1,078 ms** | 1 s |
| Acceptance p99 before the load | 660 ms | 682 ms | 677 ms | 716 ms | |
| The same from 10 s after the load, while the backlog drains | 736 ms | 820 ms | 823 ms | 841 ms | As before |
| Acceptances while it drains | 534/s | 732/s | 521/s | 511/s | |

No new message was refused from 10 s after the load. Run 4, which the plot shows, accepted and delivered all 91,855
messages without a violation; the slowest waited 115 s. The others were stopped at 55 s, with half of their messages still in
outboxes. The checker flags their one to four deliveries in flight, and counts none as lost.

Two runs at `--scale 0.6`, with 3,929 offered per second, went on until every message was accepted and delivered, without a violation.
They accepted 2,080 and 1,343 per second, or 98% and 97% of their best. The backlog was gone within about a minute after the load.
Their step from 180 to 900 messages per second, which is within the capacity, deferred 7 and 163 of 9,000 messages, at an
acceptance p99 of 0.9 and 1.3 s.

![Latency and acceptance through overload.toml](latency-through-overload.svg)

The backlog cannot be gone in 10 s: three times the capacity leaves two seconds of work for each second of load. A step to the
capacity itself defers 17 to 39% of its messages, and these then share the quarter for retries with the overload's.
`overload-peak-mix.toml` is the same test with the peak's channels, for a machine for each relay.
