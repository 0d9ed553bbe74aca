# A rise of the round trip stalls catch-up

**Found by** a model-run test of the message path.

**Symptom.** The round trip of three of nine relays rose by 500 ms, without loss or a rate limit. Of twelve phones that then caught up on
400 KB, 6 to 11 were still waiting after 45 s. With the same delays since the relays' start, all took under 20 s.

**Cause.** A link's shortest round trip aged by only 1 ms per second, so the slower route counted as a queue for about five minutes.
Every acknowledgement was late, and the flow window stayed at 6 KiB. The fetcher's window had a minimum of its own, which never aged.

**Fix.** Slow pongs are repeated every 500 ms. Once eight agree within 1/32 of their delay, their round trip becomes the link's shortest
(`peers/route_change.rs`). A slower pong takes one from the count, and a faster one restarts it. A window keeps its own queue constant
too, so pongs do not count while frames wait for a window above the minimum. The estimate of the return path restarts with the change, and
the fetcher's minimum is never below the link's.

**Cost.** A very constant queue can pass for a route, until the next faster pong. The shortest round trip rises to at most 1 s this way,
as on a new link. The slow-link tests had the same times, bytes and queues as before on six seeds.

**Tests.** `catch_up_stays_fast_after_the_round_trips_rise`: its three affected seeds take 15, 29 and 23 s, against 28, 101 and 98 s.
`window_grows_after_the_round_trip_rises` covers the fetcher's window, and fails if `raise_min_response_time` does nothing. The detector is new, so its two
tests were run against mutations: `constant_delay_is_a_route_despite_jitter_and_loss` fails if it never reports a route, and `varying_or_growing_delay_is_a_queue`
if every sample matches. Both files were compiled alone for that.

**Real processes.** On a busy machine, with phones joining at the rise, all twelve caught up within 33 s in nine of twelve runs.
In the other three, six phones took over 45 s, one of them over 75 s. That cause was not found. Phones that joined 15 s after the rise
took at most 21 s in two runs, against 19 s without a rise.

## Other minima

These were read, not tested, and are unchanged.

| Minimum | Lasts for |
|---|---|
| A coordinator's fastest vote | One to two of its periods |
| A phone's fastest read | One catch-up round, where it only lengthens a timeout |
| A snapshot transfer's fastest chunk | One fetch from one source, which a rise slows to one chunk per round trip |
| The transport's | The kernel's BBR renews it every 10 s |

## Limits

Only the aging handles a rise of under 200 ms, the part of a round trip above 1 s, and [a route with jitter](route-change-with-jitter.md) during a backlog.
`known_issue_catch_up_is_slow_after_the_round_trips_rise_above_1_s` shows the second case.

`known_issue_catch_up_is_slow_if_it_starts_as_the_round_trips_rise` models the real runs. Over 30 seeds, phones that resume at the rise need up to 30 s.
Those that resume 15 s later needed 4 s in all of six seeds. No seed took over 45 s, so the real runs can have a further cause.
