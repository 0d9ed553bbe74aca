# An idle phone whose two proxies pause together gets nothing for up to five minutes

Found by [the work on failover](../slowest-messages.md#misses). It is open. Nothing is lost.

**Cause.** A paused proxy and a quiet channel look the same. Each proxy watches the other, so nobody is left to alert the phone,
which notices at its next wake-up.

**Why it stays.** Relays can reach a phone only through its open connections. If all of those are silent, only the phone's own
probe shows it. An idle phone may wake 14 times an hour, which is once in 257 s, and it uses them all. Any number of connections
can pause together, so more of them make the case rarer, but leave the delay.

**Attempt.** With three connections an idle phone used 36.8 KB and 14 wake-ups per hour, and more than its two proofs, which
failed `idle_phone_stays_within_its_budget_under_full_churn`.

**Test.** `known_issue_idle_phone_whose_proxies_pause_together_gets_messages_late`, which also checks that the message arrives.

## Probing every 25 s

`4884f32` had an idle phone probe its proxies once one had been silent for 25 s. On real processes, with both proxies stopped, a message
then came after 8 s instead of over 90 s. It cost 150 wake-ups and 37 KB per hour instead of 14 and 34 KB.

It was reverted. It exceeded the pitfall test's idle budget tenfold, on every idle phone and all day, and apps plan their battery use
by that budget. The bug needs two relays to fall silent together, loses nothing, and stays within the documented five minutes.

## No fix by the relays alone

Take two runs that are equal until the phone's last wake-up. In one the channel is quiet. In the other, every relay to which the phone is connected
freezes, and a message is sent. The phone gets no packet in either, so it acts at the same time in both. To deliver within `t` in the second, it
must wake every `t` in the first. A live relay therefore needs a path to the phone that it does not have:

| Path | Why not |
|---|---|
| The fanout dials the phone | It would need the address beside the tags, which the privacy promise excludes. A phone behind a NAT takes no connection. |
| A further idle connection | Its relay can pause too, as it does in the test. It also needs a third proof each hour, which is the failed attempt above. |
| The same without a proof | Relays close unadmitted connections after 2 minutes, or a botnet could hold them all. |
| The platform's push service | It is outside the network, and its token is a lasting identifier of the phone. |
| A watchdog closes a paused relay's sockets | It helps only if the host and its link still work. |
