# A fanout that reached none of a message's stores kept its phones

Found by a model-run test of the relay's fixes. Three of 16 real relays lost their links to one group's seven stores, and messages were 98 to 226 s late.

**Cause.** [Polling](fanout-with-broken-links.md) needs a reachable store with the message. The fanout told its phones nothing, so they waited until after the freeze.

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

**Proxies with the same broken links.** A phone whose proxies all lacked four stores took that for a partition, and kept its fanout. With three
stores down, one of three further real runs had 4 of 1,098 deliveries over 200 s late. Both ends of a broken link lack stores, so that was 7 of
the 13 running relays. To confirm it, 16 real phones could dial only those seven, and ten only the others. In two runs, one and four of the
16 lacked messages after 40 s, and none of the ten.

A subscription now replaces up to four such fanouts whatever the views show, and prefers relays that have not reported yet. It skips the backoff, which
would delay deliveries within a partition. Nor does it avoid those relays, which would rank them with the other side's.
In three real runs, none of 1,586 deliveries then took over 20 s. `fanout_that_shares_the_broken_links_of_every_proxy_is_replaced` was an expected failure before.

A partition now costs up to four more requests per subscription, and as many wakes of an idle phone: `partition_costs_a_subscription_four_replacements`.
If its proxies and five fanouts in a row all lack stores, a phone still keeps the fifth: `known_issue_fifth_fanout_that_lacks_stores_is_kept`.
The phone cannot tell that from a partition, in which each further replacement [takes a relay from the neighboring epochs](replaced-fanout-serves-next-epoch.md).

**Tests.** `fanout_reports_once_that_a_write_quorum_is_unreachable` and `fanout_that_lacks_stores_is_replaced`
failed without the fix. With all real relays up, no delivery took over 20 s, in four runs.
