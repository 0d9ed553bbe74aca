# A fanout that reached none of a message's stores kept its phones

Found by a model-run test of the relay's fixes. Three of 16 real relays lost their links to one group's seven stores, and messages were 98 to 226 s late.

**Cause.** [Polling](bug-fanout-with-broken-links.md) needs a reachable store with the message. The fanout told its phones nothing, so they waited until after the freeze.

**Fix.** A fanout that cannot reach four stores of a prefix, a write quorum, sends each subscriber one `Subscribed` with `lacks_stores`. The proxy does
not hold it back. The phone replaces the fanout if its own view has four stores of each tag. A refusal was rejected: in a partition every fanout
would refuse, and phones would retry without end.

**Cost.** One new field. A partition wakes an idle phone once per subscription.

**Three stores down.** The phone at first required five stores in its own view, the number that completes an epoch. With three down it kept the
fanout. Four include a copy of every accepted message, so phone and fanout now use that one rule.
`fanout_that_lacks_stores_is_replaced_while_three_are_down` failed before.

On real relays with three down, two of three runs then still had three late deliveries. The phone decided by its newest view, which can be that of a
proxy with the same broken links. The view of any proxy now suffices.
`fanout_that_lacks_stores_is_replaced_although_the_newest_view_lacks_them_too` failed before.

**Limits.** Phones of 0.2.0 ignore the field, and need the upgrade.

**Open.** A phone whose proxies all lack four stores takes that for a partition, and keeps its fanout:
`known_issue_fanout_that_shares_the_broken_links_of_every_proxy_is_kept`. With three stores down, one of three further real runs had 4 of 1,098
deliveries over 200 s late. This is the likely cause, which was not confirmed. A fix left to try is to replace the first two such fanouts of a
subscription whatever the views show. That would cost two more subscriptions per epoch in a partition.

**Tests.** `fanout_reports_once_that_a_write_quorum_is_unreachable` and `fanout_that_lacks_stores_is_replaced_unless_the_proxies_lack_them_too`
failed without the fix. With all real relays up, no delivery took over 20 s, in four runs.
