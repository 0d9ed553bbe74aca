# One slow relay delayed a phone's large messages by up to two minutes

**Found by** a model-run test of the message path: one relay of 20 had an uplink of 128 kbit/s, and phones sent 60,000 bytes every 4 s.

**Cause.** The first guess was that relay's delay notices as a second hop, but a proxy with fast links ignores those. A trace of the
sockets showed that only the phone that had it as its proxy stalled. All links of that proxy were slow, so it reported each message as
delayed. The phone then neither hedged nor sent another large message, and kept the proxy.

**Fix.** The phone replaces a proxy that has reported one message as delayed for 8 s, and avoids the relay for 120 s. It does so at most
once in 120 s, because the whole network may be slow.

**Cost.** In such a network, a phone repeats one upload and one admission in 120 s.

**Open.** A large message whose path has the slow relay after the proxy waits for its usual hedge, which took 7 s in that test:
`known_issue_slow_second_hop_delays_a_large_message_by_seconds`. An earlier hedge would repeat such messages in a slow network.

**Tests:** `large_messages_leave_a_proxy_that_keeps_reporting_a_delay`, `delay_at_every_proxy_replaces_only_one`.
