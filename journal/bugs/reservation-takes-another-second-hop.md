# A reservation and its share took different second hops

**Found by** a model-run review of reservations.

**Symptom.** Two relays learned the proxy of each such message, and either could give it to a colluding coordinator.

**Cause.** An attempt prefers a second hop that it has not used, because a further request used to follow only a failure.

**Fix.** The share's first request takes the second hop of the granted reservation.

**Test.** `share_takes_the_path_of_its_reservation`.
