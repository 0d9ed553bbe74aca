# A proxy's false delay notices suspended a phone's timeouts

**Found by** `retries_leave_a_lying_proxy_among_eight_relays`, after a change of the hedges had altered its course. A message was still pending after 30 s.

**Cause.** The lying proxy answered reservations, subscriptions and a read with `Delayed`. Each notice extended all of the phone's timeouts by 8 s, so it sent no hedge for 21 s.

**Fix.** The phone ignores a notice unless its request is a read or a large publish, the only ones that an honest proxy reports.

False notices for those still extended all timeouts, by up to a minute per read. A notice now extends only those of its own request, and of the wave or wake-up that waits for it.
Other requests that share the slow link between two relays are therefore hedged as usual.

**Tests:** `false_delay_notice_does_not_postpone_the_hedge_of_a_small_message` and `delay_notice_postpones_only_the_timeouts_of_its_own_request`.
