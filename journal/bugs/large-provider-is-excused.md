# A provider beyond its seats was excused from the partition rule

**Found by** a model-run test of a fleet. Two of seven relays at one provider were suspended after five minutes, although the manual gives over a fifth of the relays a day.

**Cause.** The exception for a provider within its limit of seats counted only the seats of its silent relays.

**Fix.** It counts all of that provider's seats. The rule is not replicated, so no log replays differently.

**Cost.** A small network at one provider or in one subnet waits a day before it suspends two relays.

**Test.** `two_of_seven_relays_are_a_partition_if_their_provider_exceeds_its_seats_with_running_ones`.
