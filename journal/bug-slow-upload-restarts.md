# A slow upload counted as stalled, and was sent again

**Found by** a model-run test of slow uplinks. At 20 to 32 kbit/s, 8 of 32 messages of 60,000 bytes took over 110 KB, at worst 260 KB.

**Cause.** The fix of [the stalled upload](bug-stalled-upload.md) allowed a fixed 5 s for each report. In a trace at 24 kbit/s, the
first report came after 6.8 s and the second 1 s later. The proxy's TCP probably waited for an acknowledgement in the uplink's queue.

**Fix.** A second before that timeout, the phone probes its other proxies. The timeout applies only once one answers promptly, which
shows that the uplink has no queue. It also grows by four times the time that the upload has taken, to allow for a retransmission.
The time at 2 KB/s stays the upper bound. On real processes, all 32 uploads then took at most 83 KB and 31 s.

**Failed attempt.** The growing timeout alone left 5 of 16 uploads repeated, because it knows no rate before the first report.

**Cost.** Probes while a report is late. A stalled upload can take 33 s to move, as with 0.2.0, on a slow link or without a second proxy.

**Tests:** `slow_upload_is_sent_once_although_its_queue_delays_the_first_report` and
`slow_upload_is_sent_once_although_a_retransmission_delays_later_reports`.

**With 5% packet loss,** 2 of 16 uploads were still repeated, and 1 of 16 by a phone from before the reports. All three ran at 20 kbit/s,
where the others took 29 to 33 s, so they probably reached the upper bound. That was not traced. Every message was accepted.
