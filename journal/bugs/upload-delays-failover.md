# An upload delayed the phone's failover by up to a minute

**Found by** a model-run test of the client's latest fixes. A large message that was sent during an unreported network change stopped
the phone for 25 to 59 s. After an upload at 24 or 32 kbit/s, a text took 16 to 24 s instead of 1.5 s to leave silent proxies.

**Cause.** Two of the [fixes for uploads under packet loss](slow-upload-restarts.md) postponed all timeouts of the phone: one while
the whole link was silent, the other after an upload.

**Fix.** Both are undone. They took silence for a retransmission behind the uplink's queue, and a dead path is as silent. Dialing
during that silence could tell the two apart, and was not tried.

**Cost.** At 20 kbit/s with 5% packet loss, this code had repeated 19 of 144 uploads, against 2 of 96 with the two fixes.

**Tests:** `upload_during_an_unreported_network_change_does_not_delay_the_reconnection`,
`text_leaves_paused_proxies_as_quickly_after_a_slow_upload`.
