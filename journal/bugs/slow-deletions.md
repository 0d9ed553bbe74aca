# Deletions in a long history held the client for many seconds

**Found by** a model's timing of the Python bindings on an encrypted home with 150,000 messages and 200,000 silent items in one chat. `delete_message` took 215 ms
of CPU time, a retention that deleted half 4.5 s, and `leave_channel` 13.4 s for the rest.

**Cause.** The search for one uid read the chat's rows four times. In a bulk deletion, the indexes of hashes exceeded the page cache of 2 MB, so that each row decrypted and encrypted a page.

**Fix.** `received_epochs` also has the uid, and a deletion of several batches has a cache of 6 MiB. The calls then took 33 ms, 3.7 s and 5.4 s.

**Rejected.** An index of uids doubled the pages that a bulk deletion of received messages reads and writes.

**Limit.** A bulk deletion is still one transaction, for which other calls wait.

**Tests.** `deletions_read_and_write_less_than_a_page_per_row`. Its bytes per row fell from 536 and 7,356 to 102 and 2,498.
