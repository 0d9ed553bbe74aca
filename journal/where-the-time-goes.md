# Where the time goes at full size

## Questions for many machines

1. With reservations, the second hop and real delays, what is the p99 of the brief's peak on 400 relays, and which legs and machines make it?
   32 cores hold 20 relays, where most of a message's relays coincide.
2. Do cost and latency per relay stay flat as the evening grows? On 32 cores the phones starve the relays from a scale of 0.01 on.
