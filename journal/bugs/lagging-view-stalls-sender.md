# One proxy's lagging view stalled a sender for 5.5 s in a cut

**Found by** `--zone-cut` 95, which failed [two attempts at another fix](second-hop-is-fanout.md). `--trace` now prints phones' frames, which showed the cause.

**Cause.** All seven relays of the zone were in the message's groups. Two proxies had lost all 17 others after 1.6 s, but the third still showed relay 20 for seconds.
Why was not traced. A relay waits longer for a peer whose recent pong was slow. The phone believes the view that reaches the most, so it dialed relay 20 as the only
possible proxy outside the groups, and waited for it.

**Fix.** A relay is no candidate for that proxy, or for a second hop, once the recent views of two proxies have lost it. Only proxies that the best view reaches count,
so neither one liar nor a minority's proxies can make the phone use a proxy inside the groups.

**Cost.** If two proxies share broken links to every relay outside a message's groups, it takes a proxy inside them, although a third reaches such a relay.

**Test.** Seed 95 of `zone_cut_seeds_that_once_failed_pass` fails without the fix. The case did not run on real processes.

**Still open.** This is not the cause of `known_issue_message_at_the_start_of_a_zone_cut_takes_over_two_seconds`. In its traced seeds 157 and 411, no view was complete until 1.5 to 2 s after the cut.
With the present draws those seeds pass by chance, so they are in the ordinary test, and the expected failure has 459 and 461.
`known_issue_reserved_message_in_a_zone_cut_takes_over_two_seconds` shows the same with a reservation's further round trip. The late reserved messages
[long after a cut's start](failing-seeds.md#with-reservations-and-homes) did not recur in 42 seeds.
