# A silent second hop fails a catch-up round

Found when a change of the random stream made `request_that_a_liar_beside_three_dead_stores_can_end_is_unconfirmed` exceed its 30 s.

**Cause.** A round asks each store once. With three stores silent it needs all four others, and the read for one of them went through a
silent second hop. The round failed after 15 s, and the next took as long.

**Fix.** Once no other store is left, an unanswered read that the round needs goes through another hop, up to three in all. That costs a
silent or slow store two more reads, and such a round about 2 s. The same test shows it. It was not run on real processes.
