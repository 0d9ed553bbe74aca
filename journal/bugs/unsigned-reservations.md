# A lying coordinator got an undetected copy slashed

**Found by** a model-run reading of [reservations](undetected-copies.md), and shown in a test.

**Cause.** The phone believed its coordinator that a quorum had reported no other share. A liar could also pose as a relay of 0.2.0, or first send the validators
a made-up digest, after which they granted the real one without storing it.

**Fix.** Each validator signs the reservation with the other digests that it knows, and only if it has stored it. The phone checks a quorum of these grants.
It sends without them only after two coordinators have answered as an earlier release does.

**Failed attempt.** With grants from all eight validators, a message took 29,725 bytes against 26,725, over the test's limit of a tenth more. The coordinator now asks the nearest five,
and the rest once one refuses or is 50 ms late: 29,174 bytes, and the same latency as without signatures.

**Cost.** Five signatures for each reservation, which the coordinator and the phone verify. One more round trip under relays of 0.2.0. A lying first coordinator can
block an id with made-up digests through all the others. The message then takes another id, or the next epoch.

**Tests.** `lying_coordinator_gets_no_undetected_copy_slashed` and `coordinator_cannot_remove_a_digest_from_the_grants`.
