# A phone past its lease reported that it had caught up

**Found by** a model-run test of partitions. The operator removed the relays of the cut-off side, and the other side accepted a message.
An idle reader's `wait_until_caught_up` returned without it, in 3 of 3 runs.

**Cause.** The reads extended the last roster past `lease_end_epoch`, and counted the answers of a group that never existed.
Fanouts refuse such an epoch, which hid the fault except while a subscription was in flight.

**Fix.** No round serves a request until the phone's view leases the current epoch. The phone polls the view meanwhile.

**Cost.** The call waits while the registry has been out of reach for over a lease, as it did for active phones.

**Test:** `catch_up_request_waits_while_the_lease_has_ended`.

A store may still answer past its own lease. It has signed no receipt for that epoch, so it is intact, and it freezes only leased
epochs, so it never moves a cursor.
