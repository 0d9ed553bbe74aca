# A slow upload counted as stalled, and was sent again

**Found by** a model-run test of slow uplinks. At 20 to 32 kbit/s, 8 of 32 messages of 60,000 bytes took over 110 KB, at worst 260 KB.

**Cause.** The fix of [the stalled upload](stalled-upload.md) allowed a fixed 5 s for each report. In a trace at 24 kbit/s, the
first report came after 6.8 s and the second 1 s later. The proxy's TCP probably waited for an acknowledgement in the uplink's queue.

**Fix.** A second before that timeout, the phone probes its other proxies. The timeout applies only once one answers promptly, which
shows that the uplink has no queue. It also grows by four times the time that the upload has taken, to allow for a retransmission.
The time at 2 KB/s stays the upper bound. On real processes, all 32 uploads then took at most 83 KB and 31 s.

**Failed attempt.** The growing timeout alone left 5 of 16 uploads repeated, because it knows no rate before the first report.

**Cost.** Probes while a report is late. A stalled upload can take 33 s to move, as with 0.2.0, on a slow link or without a second proxy.

**Tests:** `slow_upload_is_sent_once_although_its_queue_delays_the_first_report` and
`slow_upload_is_sent_once_although_a_retransmission_delays_later_reports`.

## With packet loss

On real processes at 20 kbit/s, with 5% loss in each direction, 14 of 72 uploads were still repeated. Traces of the sockets showed
three causes. The uplink's queue holds up to 25 s of data, so each retransmission takes about that long.

| Cause | Fix | Test |
|---|---|---|
| The upper bound ended an upload that was making progress | A report renews it, up to twice its length | `upload_that_packet_loss_slows_below_the_minimum_rate_is_sent_once` |
| The leading probe or its answer was lost, and the phone closed the connection | Undone: if no other probe or dial had a prompt answer in 2.5 s, the upload counted as under way | `known_issue_slow_upload_loses_its_connection_if_the_answer_to_its_leading_probe_is_late` |
| The acceptance waited for a retransmission, and the phone hedged | Undone: an answer could take as long as its upload did | `known_issue_slow_upload_is_hedged_before_its_answer_has_taken_as_long_as_the_upload` |

The first fix alone, which was the guess before any trace, left 19 of 144 repeated. With all three, 2 of 96 were. In both, TCP lost a
retransmission too and delivered nothing for 33 s, which the phone cannot tell from a dead connection. Only the first fix remains, because the
other two [delayed failovers](upload-delays-failover.md).

**Cost.** On a slow link, an upload that stalls after a report can take 66 s to move.

**Open.** An upload that arrives after its epoch has closed is refused, and sent again for the next epoch:
`known_issue_slow_upload_that_outlasts_its_epoch_is_sent_again`. The phone does not know the rate before its first upload. Delaying
later ones to the next epoch was not tried.
