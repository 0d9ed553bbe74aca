# The delay between a reservation and its share showed the phone's proving time

**Found by** a model's reading of reservations. In a core test with a proving time of 200 ms, the coordinator got the share exactly 200 ms
after the reservation. Validators see both too, so they could link a slow phone's messages across epochs.

**Cause.** The reservation left when the proof started, to overlap it.

**Fix.** It leaves once the proof is prepared.

**Cost.** Every reserved message takes one more round trip, not only one with a prepared proof.

**Open.** The share must wait for the answer, so the delay still shows the round trip through the phone's link, its proxy and a random
second hop. That can single out a phone with an unusually slow link. Padding would have to delay every share to the slowest link's round
trip, and was not tried.

**Tests.** `delay_of_a_reserved_share_hides_the_proving_time` fails without the fix.
`known_issue_delay_of_a_reserved_share_shows_the_latency_of_the_phone` shows the open case.
