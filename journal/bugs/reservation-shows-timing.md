# The delay between a reservation and its share showed the phone's proving time

[Keyed reservations and placeholders](../reservations.md) have since narrowed the open case to unprepared messages in a cell with few requests.

**Found by** a model's reading of reservations. In a core test with a proving time of 200 ms, the coordinator got the share exactly 200 ms
after the reservation. Validators see both too, so they could link a slow phone's messages across epochs.

**Cause.** The reservation left when the proof started, to overlap it.

**Fix.** It leaves once the proof is prepared.

**Cost.** Every reserved message takes one more round trip, not only one with a prepared proof.

**Open.** The share must wait for the answer, so the delay still shows the round trip through the phone's link, its proxy and a random
second hop. That can single out a phone with an unusually slow link. No timing makes that phone's share earlier, so only
delaying the other phones' shares as long can hide it.

**Attempt.** Each share was held until a step after its reservation had left, or two or four steps if the answer was later. In the simulation:

| Step | None | 500 ms | 1 s |
|---|---|---|---|
| Reserved messages, p50 and p99. The p99 must be under 1,000 ms. | 590, 910 | 850, **1,000** | 1,350, **1,500** |
| p99 of homes while a tenth of the relays crash, limit 1,000 ms | 860 | 961 | **1,470** |

A step of 1 s hid the test's link. It was not kept: both steps miss a limit, and a phone that needs a further step still stands out.

A fix must take the phone out of the second round. It could send the share encrypted, with a key that a quorum of validators releases once the reservation
is free. That was not built.

**The ticket.** After plain `prepare`, a proxy that is one of the message's stores gets its ticket, and so the time. An attempt left such an id to a later message, and took
another. Of 60 prepared texts in virtual time, 16, 8 and 2 had shown a store their ticket among 20, 45 and 100 relays, and then none. But each of those needed a new proof and a reservation, and
took 380 ms instead of 180 with a proving time of 200 ms. Two tests of one reservation per prepared message failed, and an epoch's last id would still leak. It was not kept, since `prepare_for` avoids both costs.

**Tests.** `delay_of_a_reserved_share_hides_the_proving_time` fails without the fix.
`known_issue_delay_of_a_reserved_share_shows_the_latency_of_the_phone` shows the open case.
