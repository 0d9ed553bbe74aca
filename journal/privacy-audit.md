# Auditing unlinkability

## Problem

The other promises can be judged from what clients saw. This one is about what relays keep and send, and "nothing links two
messages" has no single symptom. The audit also runs inside every measurement, from 9 relays to 400 on separate machines,
so it must not cost in proportion to the traffic.

## What to capture

| Option | Outcome |
|---|---|
| Every frame and every `trace` line | Not built. A message is some 50 frames and seven copies of its body. |
| A random share of messages, chosen by nullifier bits | Not built. It needs no watchlist, but by calculation 2,000 messages an epoch at peak leave about 66 pairs from one member in neighboring epochs. |
| All messages of 128 members | Chosen: up to 2,560 messages an epoch, all with a predecessor. The parent computes their nullifiers once, and a relay does one set lookup for each frame. |
| A byte budget for everything else | Dropped on paper: heartbeats and Raft's logging would use it up, and a rare statement is where a leak hides. |
| A separate, logarithmic sample for each log statement and frame kind | Chosen. A relay captured 0.4 to 1.5 MB in a 10 s run and 0.5 to 2.2 MB in a 200 s run. |

With every message followed, 213 of the relays' 10,858 `perf` samples were in the tap, `tracing` or formatting.

## The statistical test

Scoring a classifier against a baseline from size and time needs a model of the baseline's variance. Pairing messages of
equal size and neighboring time makes the baseline exactly one half, and the bound is then a binomial one. Three things
would have made a clean run fail, and shaped the test before its first run:

- Messages of one phone share a root, and messages of one channel share stores, so their trials are not independent. These
  features get one trial for each member or tag.
- "The n-th message has the same `message_id`" matches busy members with busy members through n, which no relay sees. The
  test compares the ids alone, and the first of each epoch.
- Four-byte values occur by chance in megabytes of ciphertext. Addresses and leaf indices are judged by frequency.

`workloads/privacy.toml`, 20 relays, right and wrong assignments:

| root | tag | stores | signers | coordinator | slot | first_slot | named_relays | clock |
|---|---|---|---|---|---|---|---|---|
| 2, 1 | 0, 0 | 154, 173 | 648, 597 | 389, 379 | 355, 368 | 18, 20 | 0, 0 | 0, 1 |

Two leaks were then planted in the real code, for a 40 s run with 9 relays and 128 phones: a tag that ignores the epoch, and
`trace!(%proxy, "publish")` at the coordinator, with no message identifier. The run failed with `no_shared_value`, and with
`tag` at 407 to 1, `stores` at 92 to 11 and `named_relays` at 299 to 63. The stale root is planted only in the tests' model.

## What remains

**Fanouts.** The expectation was chance once the regions are equal. The run gave 40%: since a phone never repeats the last
epoch's fanout, the same fanout means another channel. The rule stays, because a repeated fanout would hold both epochs' tags
together with the proxy.

## Nullifiers that hinted at proxies

This came from reading the sender, not from the test, whose `signers` result above is within chance. A phone picked a
`message_id` whose validators excluded a proxy that was not one of the tag's stores. A model (two proxies placed at random,
one channel with one writer, a Bayesian matcher on the stored tag and nullifiers, 4,000 two-way choices for each cell, so
±1.6 points) gave:

| Relays | 1 message an epoch | 10 messages an epoch |
|---|---|---|
| 20 | 54% | 77% |
| 50 | 51% | 55% |
| 100 | 51% | 50% |

The leak was first only documented, because a uniform id needs a new connection and an admission proof whenever every proxy
is in one of the message's groups. The id is now uniform, and the phone opens those connections beforehand.

A second model compared the ways to do so: propagation on the world's round trips, 600 phones with 18 messages in each of
three epochs, and four round trips for a new proxy. It gives the share of messages that wait for one, and delivery p99.

| Id, and proxies | 20 relays | 40 relays | 80 relays |
|---|---|---|---|
| Biased id; two, and up to four on demand | 1.3%, 547 ms | 0.05%, 517 ms | 0%, 522 ms |
| Uniform; the same | 10.4%, 905 ms | 2.2%, 535 ms | 1.2%, 522 ms |
| Uniform; five or three at equal distances on the ring | 0%, 570 ms | 0%, 552 ms | 0%, 540 ms |
| Uniform; add the nearest relay that halves the waiting share, up to five | 2.6%, 750 ms | 0.01%, 520 ms | 0.02%, 522 ms |
| The same, up to six (chosen) | 0.9%, 552 ms | 0.01%, 517 ms | 0.01%, 522 ms |
| The same, up to seven | 0.2%, 535 ms | 0.01%, 517 ms | 0.01%, 522 ms |

(A [planned set](flood-protection.md#where-the-tail-was) has since replaced that rule.) Equal distances never wait, but put the standby on another continent. The chosen rule holds 6 proxies among 20 relays, 3.5
among 40, 3.2 among 80 and 2 among 400; that is its price, in connections and in hourly admission proofs. Preferring ids
whose validators overlap the stores would also need few proxies, and was dropped on paper: the overlap would show how
many ids the member has left, and a busy tag would load the same validators.

On real processes (`workloads/latency.toml` with 20 relays, 30 s and no reconnections; 10 virtual AMD EPYC cores; one binary
with a temporary switch, three alternating runs):

| Id, and proxies | Delivery p50 | p99 | p99.9 | Relay CPU seconds | Largest relay |
|---|---|---|---|---|---|
| Biased; two, and more on demand | 270, 275, 272 ms | 678, 793, 740 ms | 918, 1,037, 1,041 ms | 120, 140, 126 | 46 MB |
| Uniform; six | 277, 273, 273 ms | 560, 552, 457 ms | 1,066, 1,361, 1,076 ms | 138, 133, 135 | 54 MB |

The biased phones were slower at p99, probably because a short run includes their first connections on demand.

**Making the test see it.** The `proxy_avoidance` matcher is told a member's proxies of the previous epoch, and counts them
among a message's signers. The first version missed the leak in the real client, with 408 right and 450 wrong on
`workloads/privacy.toml`. When one proxy is a store, the validators avoid the other, and so contain the first *more* often;
the two effects cancel. The matcher now ignores a proxy that is one of the message's stores. It catches the leak in the
tests' model, where a phone keeps to two proxies. With the bias planted in the real client it gave 343 and 426, three
standard deviations and far from the threshold, against 406 and 429 with the uniform id. A likely reason is that a real phone
soon opens a third proxy, which weakens the bias; that was not checked. So the real client has a direct test as well,
`validators_of_a_message_do_not_depend_on_the_proxies`.

## A root from a false time

Once the simulator's liar also lied as a proxy, `workloads/liar.toml` at scale 0.005 failed `no_personal_root` for one member.
Reading the client gave a cause, which a scripted test then reproduced. A view with a later time makes a phone with a pending
message ask for the root of a future epoch. A relay answers with its newest checkpoint, and the phone kept that after its
clock was corrected. Minutes later it proved against a root that no other phone used in that epoch, and that it had used
before. The phone now drops its epoch roots at each correction. Having relays refuse the early request would not help
against one that lies. One more run of the workload had no violation.

## A false alarm from the captures

When the stores of a message came to be read from the writes that relays receive, `proxy_avoidance` gave 84 right and 324 wrong on 9
relays. A coordinator writes to itself without a frame, so it was the one store that the matcher did not ignore, and it is never among
its own message's captured signers. The matcher now leaves out the coordinators of both messages. The `coordinator` feature covers those.

## The proxy that a coordinator sees

The audit had left the proxy out because no relay keeps it, although every relay is assumed curious. A publish is sealed, so the tap
cannot tell which are followed without a decryption in the measured process. It now writes the first 16,383, and they are opened after the run.

One run each of `privacy.toml` and `privacy-wide.toml`, before fanouts moved to the hubs. Ring groups had `cells = None`.

| | 20, ring | 20, cells | 80, ring | 80, cells |
|---|---|---|---|---|
| Messages that repeat a coordinator and proxy of the previous epoch | 16% | 34% | 6% | 17% |
| Right two-way guesses | 68% | 72% | 88% | 91% |
| Matching pairs that have the same sender | 1 in 30 | 1 in 32 | 1 in 6.5 | 1 in 5.8 |

Cells make a link two to three times as frequent, and no more certain. The first row also depends on how much of its first epoch a
run covers. The last row follows the phones per proxy: five among 80 relays. Among 20, few relays are outside the cells, and most phones share them.
At the peak's load on 80 relays, 150 phones per proxy should give about 92% and 1 in 150. The runs gave 68 to 76% and 1 in 340 to 430,
so phones there seem to change their proxies more often. The cause was not found.

It is reported as a figure, because as a feature of `unmatchable` it would fail every run. No remedy was built:

| Option, on paper | Verdict |
|---|---|
| A random one of the two proxies for each message | Worse. Two messages under one tag would show both proxies, and a pair leaves about 3 phones of 150. Today the cell and the tag fix the proxy. |
| A random one of the two for each epoch | One bit: 300 phones in place of 150. Subscriptions must follow it, or a fanout that also coordinates sees the pair. |
| A new proxy for each epoch | An admission proof and a handshake per active phone and minute, in place of one proof per hour |
| A second hop before the coordinator | Removes the link. About 2 KB, two frames and 10 ms per message, and windows, fair queues and bans all depend on the proxy. |

### A proxy for each epoch

The second option is now built, since an active phone holds three proxies or more. It draws an order for each epoch, which only breaks ties
between equally near ones, and its subscriptions follow it. One run each, all four at once on an overloaded machine, in the dev profile:

| | 20, fixed | 20, drawn | 80, fixed | 80, drawn |
|---|---|---|---|---|
| Messages that repeat a coordinator and proxy of the previous epoch | 40% | 36% | 19% | 9% |
| Right two-way guesses | 73% | 70% | 92% | 69% |
| Matching pairs that have the same sender | 1 in 34 | 1 in 40 | 1 in 6.7 | 1 in 12.3 |
| Delivery p50 / p99, ms | 336 / 1,122 | 340 / 1,049 | 324 / 1,193 | 322 / 1,641 |
| CPU ms and KB per message, on nearly idle relays | 38.5, 28.6 | 38.6, 28.5 | 45.1, 33.9 | 45.4, 34.3 |

The p99s show the machine's load: an earlier run with fixed proxies had 446 ms on 80 relays. Among 20 relays a region has few to choose from. The
cost is a second proxy with subscriptions, which the phone probes every 4 s: about 1% of the peak's CPU time, by calculation. A phone that was idle
keeps its oldest proxy, because its subscriptions are planned five epochs ahead. Among six relays the draw made a witness the neighboring
epoch's proxy or fanout, so rosters below 20 have none.

`coordinator_avoidance` restores the comparison that `proxy_avoidance` lost. It counts a message's coordinator among the member's earlier proxies.
It ignores nothing, so the missing capture of a coordinator cannot favor either answer.

## A false alarm in fault-free runs

One of 13 fault-free runs of `6a3a3ed` had a violation whose text was lost, and a later one raised `no_sender_beside`. We ran that workload once more
(`peak.toml`, seed 902211, 45 s, scale 0.04), and judged its sample 128 times with the leaf indices rotated among the members, which leaves no real leak.
Two rotations raised the alarm, with "beside 10 of its 12 messages".

Our guess was a counter in a log. But the ten messages were spread over 13 s and had one tag. A store's index lists a tag's ids side by side, with
their offsets, so one offset that equals a leaf index is within 512 bytes of all of them, and the rule took that for ten independent events. A log line
during a burst, and a length that only one member uses, do the same in the tests' model. That this was the lost violation is likely, and unproven.

| Rule | Alarms in 128 rotations of three runs | Smallest bound |
|---|---|---|
| Each message against the rate of all others | 2 | Below 10⁻¹⁰ |
| One trial per member, 3 s and size class, against that window's messages | 0 | 10⁻⁸, still too small |
| And a value in a file counts only for the nearest message on each side (three new runs) | 0 | 10⁻⁴, as chance gives |

The members are also judged together, which finds a general leak from one message each. A leak of a single member needs five or six windows, where
four messages were enough. In the same rotations, each feature of `unmatchable` had a standard score with a root mean square of 0.8 to 1.1, as it should.
