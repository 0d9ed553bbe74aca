# A stalled upload held up every request for 33 s

Found by a model's reading of the client, and reproduced in simulated time. It was not run on real processes.

**Cause.** The phone sees no progress of an upload, and gives it the time that it takes at 2 KB/s. Texts and tree requests took
the same connection, and waited behind it.

**Fix.** New requests prefer another proxy once an upload is later than a round trip and 500 ms. Doing that for messages alone
failed: none of ten texts was accepted within 2 s.

The large message itself still waited, because a stalled upload looked like a slow one. A proxy now reports each 8 KiB of an
incomplete frame, and an upload has stalled after 5 s without a report. That is 5 s for each connection with an upload, because
they share the link. The time at 2 KB/s stays the upper bound, so false reports gain a liar nothing. Another proxy's word that
this one is silent was not used: a liar could then abort every slow upload.

**Cost.** On a slow link, an epoch's messages can pass through a second proxy. A largest message causes up to eight small frames.
A link that pauses for 5 s carries the message twice. A relay of 0.2.0 sends no reports, so an upload to it must take under 5 s.

**Tests.** `text_does_not_wait_behind_a_stalled_upload`, `stalled_upload_fails_over_within_six_seconds` and
`incomplete_frame_is_reported_once_per_8_kib`.
