# After a partition of hours, an offender was slashed minutes after the heal

Found by a model-run test of the core, with clocks that skip idle time and a round trip of 300 ms: 33 s with uncertified shares
in 172 epochs, and 93 s with 293, against a deadline of 30 s.

**Cause.** A validator had one unacknowledged page per peer, and a page has one epoch. It kept the 16 oldest backlogs in
memory until every reachable peer had them, so a peer that never acknowledged held up the rest.

**Fix.** Each peer has a window of 64 pages or 8,192 records, and the receiver queues as many. A backlog is in memory only while
some window has room for it. The receiver indexes only the records that a page names. The script then passed.

**Cost.** A peer that never acknowledges gets up to 64 pages every 3 s instead of one.

**Tests.** `share_anywhere_in_the_backlog_of_a_day_exposes_its_offender`, `peer_that_acknowledges_nothing_holds_up_no_other`.
