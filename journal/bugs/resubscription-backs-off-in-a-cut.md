# A subscription's backoff delayed the first message of a zone cut

**Found by** seeds 409 and 411 of `zone_cut_seeds_that_once_failed_pass`, whose deliveries took 2.06 and 2.22 s.

**Cause.** Both senders were done in time. In the cut's first second, each receiver drew fanouts on the other side, which its views still showed as reachable.
Each refusal doubled the backoff, so the deciding request waited for 0.3 s although the views were complete by then. A retransmission took the rest of the time.

**Fix.** While the phone's view is a minority's, three failures of fanouts do not prolong the backoff. It stays below 100 ms until the fifth failure, and then doubles as before.

**Not chosen.** The sender's rule, that three refusals as unreachable add no backoff, would be more general. It would also change every failover of a fanout, and those were not measured.

**Still open.** `known_issue_message_at_the_start_of_a_zone_cut_takes_over_two_seconds` still fails as expected. The rate of late messages before and after was not compared.
