# Two admitted relays that had not started held up every withdrawal

Found by a model-run test of operators' mistakes. A member was still `leaving` after 200 s, with no fault.

**Cause.** A removal waited for all but one relay of every cell in every leased roster, also of those that start in an hour.

**Fix.** In a roster that has not opened, it waits only until the unconfirmed relays and one liar are short of a quorum. Ignoring
unstarted relays would be unsafe: one that is merely cut off has an old chain, and votes on it when its epoch comes.

**Cost.** Four unstarted relays in one cell of eight still delay a removal, until one starts or the lease ends.

**Test.** `relays_that_have_not_started_delay_the_height_only_if_they_could_form_a_quorum_with_a_liar`.
