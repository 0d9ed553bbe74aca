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

No rule can close the remaining case, because a liar's answer equals that of an honest store without the message. The call could
say that it had only four answers, by its result. That is not built.
