# A phone missed an epoch's messages while its proxy and fanout were cut off

Found by a model-run test of the core, with three of nine relays cut off. The messages came after about 215 s. The script still
showed it after [the search for the majority](stuck-on-minority.md) was added.

**Cause.** That search starts from a view, and a phone fetches one only when a request fails or an alert comes. In a simulated
cut, the phones that missed messages had both proxies and their fanout on the small side. No request failed, and no watched
relay was lost, so they sent only keepalives.

**Fix.** A relay alerts all its watching phones once it cannot reach most of the roster. They fetch views, dial the other side
and close the cut-off proxies, which moves their subscriptions. The script then passed its ten cuts.

**Cost.** In a real partition each idle phone on the small side wakes and starts that search. A relay sends this alert at most
four times in a row, and then once in five minutes.

**Tests.** `subscriptions_leave_relays_that_reach_only_each_other`, with active and idle phones.
`relay_that_reaches_the_registry_is_preferred_to_those_tried_first` covers the earlier change to `Session::connect_among`.
