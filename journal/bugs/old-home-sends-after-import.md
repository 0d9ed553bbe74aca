# The old home had sends accepted for 48 s after an import

**Found by** a model-run test of the clients. The documents said that the old home becomes `Moved` at its next send. This
entry rests on reading; the run was not repeated.

**Cause.** A connected phone proves against its epoch's root, which it fetches once. It notices a takeover in the first root
that postdates it. The new home waits for that same epoch, so the two never share an id, and each acceptance is true.

**Outcome.** The documents were wrong and are corrected; the behaviour is unchanged. To notice at the next send, a phone would
have to fetch its bucket before each message. That ties the bucket to the message's time, which the epoch root exists to
prevent, and a takeover could still come between the fetch and the send.

**Test:** `connected_phone_stops_before_the_new_homes_first_epoch`, which existed.
