# A contact that missed a new push handle woke nobody

**Found by** a model-run test of the known issues: a contact was offline for the nine days after a block had replaced the handle.

**Cause.** The new record was sent once, and expired. Only a text to that contact repeated it.

**Fix.** A replaced address is sent again twice in each retention period, until the contact writes while the network retains one of those records. An acknowledgement
would be exact, but older phones send none, and it would show when each contact is online.

**Cost.** Two ids a week for each contact that has not written since the replacement.

**Test:** `contact_that_has_missed_a_new_push_handle_gets_it_until_it_writes`.
