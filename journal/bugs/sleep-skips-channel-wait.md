# A process that woke from a sleep wrote to a removed member

**Found by** a model-run test of homes on real processes. Three phones were stopped and cut off for 140 s, during which another member rotated. Each wrote under the former secret within a second of its return.

**Cause.** The wait before a write had three detectors: a long time without an admission, an epoch that froze unplanned, and a silence that a new connection ended. A trace of the real processes showed that none had
fired. The TCP connections had survived, so the phones stayed admitted and the first frames came on old connections. The next epoch had been planned before the sleep. The phones dropped the frozen epochs'
subscriptions, whose witnesses they had never asked, and the text overtook the catch-up.

A test in virtual time found a second gap: the wait read only frozen epochs, so a notice of the last 90 s raced with the subscription's replay.

**Fix.** The detectors are gone. `ChannelWait` keeps the time up to which all channels are read, and no share leaves while that is over 90 s old. Only evidence moves it:

| Evidence | Moves it to |
|---|---|
| An epoch is complete | The epoch's end |
| The proxy of a confirmed subscription answers a probe | When the probe left |
| A round of the catch-up has an answer for each gap | When the wait began |
| The wait times out after 5 s | The same, but not beyond the last answered probe |

With an old time, the phone probes the proxies of the ended epochs. That suffices for an idle phone, and runs beside its proof and reservation. Otherwise it reads the stores, and includes the ended epoch that is not frozen if a message waits.

A model-run test of this fix found an older gap: after 12 changes in a burst, the phone loads a new channel up to 5 s later, and a text to it left unchecked. A message whose secret is not loaded now waits for that.

**Cost.** None for an active phone, which probes anyway. An idle phone whose subscription's proxy has failed waits for a read before its first text. So does a phone whose fanouts have all failed for 90 s.

**Wrong guess.** We had assumed that the connections were dead, and that stale subscriptions kept the catch-up from the notice's epoch. The earlier test had only dead connections, and so passed.

**Rejected.** Counting any frame as evidence: after a sleep, the first ones come from a buffer. Cancelling an idle phone's frozen subscriptions: one read would then name several of its epochs.

**Tests.** `process_whose_connections_outlast_its_sleep_reads_its_channel_first`, its two neighbors in `channel_holds`, `outdated_invite_after_many_joins_is_still_read_first`, and `text_of_a_phone_that_has_stayed_online_waits_for_no_read`.

## Cost at the peak, together with the other changes

`peak.toml --scale 0.05` for 90 s, in turn on one idle machine of 32 cores. No run violated a promise, and no difference exceeds the runs' spread.

| | `4620bfd5` | `add645fa` |
|---|---|---|
| Delivery p99, ms | 616, 648, 631 | 607, 606, 608 |
| Slowest, s | 2.4, 3.6, 2.4 | 2.9, 3.7, 2.7 |
| CPU time per message, ms | 6.0, 5.9, 5.9 | 6.1, 5.6, 5.8 |
| Scheduled messages for which no phone had quota | 0, 0, 923 | 938, 723, 0 |

Both commits have runs with and without that 1% of unoffered messages.
