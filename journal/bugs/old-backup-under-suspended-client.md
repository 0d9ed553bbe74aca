# A suspended client did not migrate a restored backup

**Found by** a model's reading of the code, and reproduced in a test. Calls failed with "no such column" until the app opened the home again.
A backup of another network was accepted.

**Cause.** Only the first opening checked the version and the network, and enabled the write-ahead log.

**Fix.** The first use after each close does so too.

**Cost.** Three small queries per call of a suspended client.

**Tests:** `older_backup_that_replaces_a_closed_database_is_migrated`, `backup_of_another_network_that_replaces_a_closed_database_is_refused`.
