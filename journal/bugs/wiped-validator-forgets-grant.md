# A wiped validator forgot a reservation that it had just granted

**Found by** a model-run reading of [the merge of reservations](wiped-validator-refuses-reservations.md), and shown in a test. A validator granted, was wiped, and merged before
its peers got the same request. With a liar as the other validator that two quorums share, two copies of a home both got a quorum, and revealed two shares.

**Cause.** Unlike a vote, a grant named no incarnations, so one from before the wipe counted beside those from after the merge.

**Fix.** A grant signs the incarnations that its signer knows. The coordinator and the phone take only a quorum in which none outdates another, by the code that does so for votes.
Each quorum shares an honest peer with the merge, which either had the reservation by then, or names the new incarnation. A coordinator with an outdated grant asks the other validators.

**Failed attempt.** With a vector in each grant of the reply, a message took 29,376 bytes against 26,700, over the test's limit of a tenth more. Equal vectors now go once.

**Cost.** About 10 bytes for each answer and reply. A liar that claims to outdate the others counts as absent, and adds a round trip. The statement is now version 2.
Version 1 stays valid, and no validator of this build signs it. Clients and coordinators of earlier builds of 0.3.0 cannot verify version 2. 0.2.0 has no reservations.

**Tests.** `reservation_that_wiped_validators_forget_has_no_quorum` replaces the expected failure, with the same schedule. That one required the second reservation to find the first,
which no reachable validator has. The new one requires that the first has no quorum unless the second finds it. It and
`coordinator_accepts_a_grant_without_incarnations_and_replaces_an_inconsistent_one` cover the phone's and the coordinator's rule.
