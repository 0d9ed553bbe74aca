# Deletions in a long history held the client for many seconds

**Found by** a model's timing of the Python bindings on an encrypted home with 150,000 messages and 200,000 silent items in one chat. `delete_message` took 215 ms
of CPU time, a retention that deleted half 4.5 s, and `leave_channel` 13.4 s for the rest.

**Cause.** The search for one uid read the chat's rows four times. In a bulk deletion, the indexes of hashes exceeded the page cache of 2 MB, so that each row decrypted and encrypted a page.

**Fix.** `received_epochs` also has the uid, and a deletion of several batches has a cache of 6 MiB. The calls then took 33 ms, 3.7 s and 5.4 s.

**Rejected.** An index of uids doubled the pages that a bulk deletion of received messages reads and writes.

**Batches.** A bulk deletion was still one transaction, for which other calls waited, and whose journal needed as much space as the rows. On a full disk every deletion failed.
Leaving, removing a contact and both retentions now first delete batches of 2,000 rows, each in its own transaction. A client keeps a file of 1 MiB, which a deletion frees when the disk is full,
and a batch that does not fit shrinks. The database returns each batch's pages, so the next can be larger.

With 150,000 texts of 900 bytes in a plain home, leaving took 5.8 s and a retention 7.9 s, and another thread's call waited 0.31 s and 0.26 s at most.
That is one run of `measure_waits_during_a_deletion`, in the test profile, on an overloaded machine.

**Rejected.** A journal in memory for the full disk, because a crash would then damage the home.

**Limit.** An interrupted call leaves the chat with a part of its history. A removal that arrives from another device is still one transaction.

**Tests.** `deletions_read_and_write_less_than_a_page_per_row`, whose bytes per row fell from 536 and 7,356 to 102 and 2,498. `long_history_is_deleted_in_several_transactions`,
`long_history_expires_over_several_passes` and `deletions_work_on_a_full_disk`.
