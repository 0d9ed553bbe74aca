# A relay exceeded its monthly traffic

**Found by** model-run tests of a fleet and of the core.

**Symptom.** With an empty balance, a relay with 1 GB a month sent 497 B/s instead of 327. One start with a wrong clock refilled the whole burst.

**Cause.** Acknowledgements were free while writes waited, which they always do at the limit. The links then timed out, and the packets that open and close the redials were never charged.
The record of the balance was dated by the unchecked wall clock.

**Fix.** The monthly balance pays for all acknowledgements, for 272 bytes a connection, and for dial-backs. Charging alone cannot hold the limit, because the kernel answers every peer's SYN.
So with a debt of 2 s the relay stops dialing, and a socket filter drops all SYNs. A record's time never precedes the previous record's, and the first network time corrects what the wall clock has
credited for the downtime. Withholding that credit until then was rejected: a relay without a balance cannot link, and so would never get the time.

**Cost.** A relay in debt cannot be dialed until it has paid it off. Without Linux's filter, the kernel still answers until the listener's backlog is full.

**Tests.** `acknowledgements_count_against_the_monthly_traffic_while_writes_wait`, `start_with_a_slow_clock_refills_no_traffic` and `network_time_takes_back_what_a_fast_clock_has_refilled`.
