# A relay that answered no search slowed every audit

**Found by** a model-run test of attachments, by reading. In a test, a removed store's shards of ten epochs were not all taken over within a minute: six were left.

**Cause.** A relay with a failed disk stays reachable. Audits run one at a time, and each waited 10 s or more for it. Three days of epochs would take twelve hours.

**Fix.** After a timeout, searches skip that relay for a minute, or until it sends any message of the repair.

**Cost.** After one lost answer, new parts can count as degraded for up to a minute longer.

**Test:** `relay_that_answers_no_search_does_not_delay_the_takeover_of_each_epoch`.
