# A replaced fanout served a neighboring epoch of the same phone

**Found by** a model's reading of [the replacement of fanouts that lack stores](fanout-without-stores.md).

**Symptom.** With 8 of 24 relays reachable, a phone gave one relay two neighboring epochs 17 times in five minutes. That relay can link the
two sets of tags by their proxy and number. Among 20 healthy relays, a single refused subscription could do the same.

**Cause.** A draw avoided only the last fanout and witness of each subscription, so a replaced or cancelled one was forgotten. In a partition, five fanouts
per epoch also used up the side's relays.

**Fix.** The subscriber remembers every relay that it has sent a request, and the neighboring epochs avoid them all. Among 20 relays or more, a fanout that lacks stores
as all proxies do is replaced only while over three reachable relays are unused.

**Cost.** With that few, the phone keeps such a fanout, and its messages can be minutes late if that is no partition.
`known_issue_phone_that_reaches_few_relays_keeps_an_earlier_fanout_that_lacks_stores` shows that it stops before the fifth.

**Limits.** A phone that has no unused reachable relay still takes a used one. A smaller roster has none to spare, so it keeps all four replacements.
The memory ends with the process: `known_issue_restarted_phone_gives_a_fanout_a_neighboring_epoch`.

**Tests.** `replaced_fanout_does_not_serve_a_neighboring_epoch` and `fanouts_that_lack_stores_leave_relays_for_the_neighboring_epochs` failed without the fix.
The case did not run on real processes, which do not log their subscriptions.
