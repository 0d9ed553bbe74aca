# A relay with a nearly full link was marked only by chance

- **Found by** `unequal_relays::one_slow_tiny_or_flapping_relay_in_twenty_raises_the_p99_by_at_most_a_tenth`, after another change had shifted the phones' draws.
  With seed 2 the slow relay was marked after 17 s, and the p99 was 732 ms against 552.
- **Cause.** A mark needed three owners that each see two pongs in a row over 200 ms late. The queue stayed between 100 and 200 ms, and two owners reported it.
- **Fix.** The relay sees that queue on all its links. It reports itself once two pongs in a row are 100 ms late from over half of its peers, unless its CPU is saturated or its links count as slow.
  The p99 is then 568 ms. The registry still marks nobody if over a fifth of the relays report.
- **Failed.** Pinging again after a delay of 100 ms gave 815 ms, and naming a peer for 5 s instead of 3 gave 808. A threshold of 80 ms marked after 4 s, but is too near to what stalls cause.
  Without the exception for slow links, each large message at 1 Mbit/s got relays marked, and cost up to 47% more bytes.
- **Cost.** A relay whose own link loses many packets can be marked too.
- **A former expected failure.** With the shifted draws, no overstated link reaches 80% in 20 seeds of the light `unequal_relays` run, so that run now demands it. This fix is not the reason.
- **Tests.** That test, and `peers::tests::own_link_is_full_once_most_pongs_are_late_twice_in_a_row`.
