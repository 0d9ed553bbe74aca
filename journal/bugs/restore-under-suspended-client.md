# A client that was suspended during a restore lost the messages since the backup

**Found by** a reading of the code, and shown by a model-run test of the Python bindings: 0 of 3 messages, and none reported as lost.

**Cause.** The mailbox kept the ids of received messages in memory. Stores skipped those, and the epoch then counted as complete.

**Fix.** `suspend` empties the mailbox, which loads the ids from the database again.

**Cost.** One query per `resume`.

**Test:** `core_keeps_no_received_id_while_its_database_can_be_restored`.
