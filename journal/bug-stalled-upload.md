# A stalled upload held up every request for 33 s

Found by a model's reading of the client, and reproduced in simulated time. It was not run on real processes.

**Cause.** The phone sees no progress of an upload, and gives it the time that it takes at 2 KB/s. Texts and tree requests took
the same connection, and waited behind it.

**Fix.** New requests prefer another proxy once an upload is later than a round trip and 500 ms. Doing that for messages alone
failed: none of ten texts was accepted within 2 s.

**Cost.** On a slow link, an epoch's messages can pass through a second proxy.

**Still open.** The large message itself waits for up to 33 s, and so do the timeouts of other requests. A stalled upload looks
like a slow one until the proxy reports the bytes that it has got, which the protocol has no frame for. Another proxy's word
that this one is silent was not used: a liar could then abort every slow upload.

**Tests.** `text_does_not_wait_behind_a_stalled_upload` and `known_issue_stalled_upload_fails_over_late`.
