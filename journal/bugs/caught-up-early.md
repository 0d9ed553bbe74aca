# `wait_until_caught_up` returned without accepted messages

Found by a model-run test of the stores: after two of five relays had left, 16 of 208 readers returned early, some with none
of 54 messages. The documents already admitted the same for a wiped or lying store.

**Cause.** The call waited for enough answers to meet every write quorum, but counted any custodian. A successor was in no
write quorum, and a wiped store has forgotten its part in one. With exactly one common store, one lie was enough too.

**Fix.** The quorum comes from the size of the epoch's own group. An answer counts if its store is a member that has not lost
the epoch, which `Listing.lost_end_epoch` now says, or has merged the others. The phone asks five of seven, so two of the
answers come from every write quorum. It settles for four when the round has asked everyone, since three stores may be down.
The script then passed in both variants. A later model-run test of the core saw, by reading, that a store with a read error
answered like an empty one, so such a listing now reports the epoch as lost.

**What remains.** With three stores down, a fourth that lies can still end the wait early. Four answers are all that exist, so
the alternative is to wait for a fifth, which would break the promise that three relays may be down.

**Cost.** One more read per channel and open epoch. After a departure that leaves under four members, the call waits until the
successors have merged the epoch, which takes until its freeze.

**Tests.** `neither_a_liar_nor_wiped_stores_end_the_request_early`, `successors_serve_no_request_until_they_are_complete`,
`listing_admits_an_epoch_that_was_wiped_or_cannot_be_read`.

**The remaining case is now in the result.** Take stores A to G, with E, F and G down. In one history nothing was sent. In the other,
D to G accepted a message, and D lies. The phone gets the same four empty answers in both. It must return in the first, since three
relays may be down, so it returns in the second too, and only what it claims can be right in both. The call therefore returns
`Unconfirmed` if any channel and epoch had only the minimum of answers, and `Confirmed` otherwise. An owner passes that to the other
processes on its home, and `listen --timeout` prints it. An error would have failed every such call on an honest network.

On real processes, with two of seven relays down there was no notice, and with three there was, also in a second process. The lie itself
ran only in `request_that_a_liar_beside_three_dead_stores_can_end_is_unconfirmed`. See also `follower_gets_the_catch_up_result_of_the_owner`.
