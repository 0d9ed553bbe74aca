# One relay could block the reads of an open epoch in a small network

**Found by** the phone's model test, as "a catch-up ends" in seeds 83 and 104. With one of nine relays paused and not yet reported unreachable, a catch-up took over 60 s.

**Cause.** A read of an open epoch prefers a second hop that is none of its stores, and that outranked whether the hop had just failed. Nine relays are seven stores, the proxy and one
other, so every store and every retry was asked through the paused relay, until the epoch froze. A relay that answers pings and drops or refuses reads can do so at will.
A push's read had the same ranking, and returned without its text.

**Fix.** A catch-up that has asked all stores and has too few answers repeats the silent reads, and those with an unsealed refusal, through any other relay. A push's read leaves a
second hop after two unanswered requests.

**Cost.** The replacement is then a store, which can match the read that it passes on with the one that it serves. It was so already while the one other relay was down.

**Rejected.** Always ranking a failed hop last. One overloaded store would then cause that leak.

**Tests.** `only_second_hop_outside_the_stores_blocks_no_request` and `no_second_hop_hides_the_text_of_a_push`.
