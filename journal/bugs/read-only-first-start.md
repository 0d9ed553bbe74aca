# A relay with a read-only key directory exited at every start

Found by a model-run test of the relays, as a regression of [the guard against a second registry](second-registry.md).

**Cause.** `relay init` gives every relay of a new network a first-start file, and a failure to delete it was fatal for all.

**Fix.** It is fatal only for a replica of the network file, since no other relay can start a registry. The script then passed.
A replica still needs a writable key directory for its first start, or the file removed by hand after it.

**Test.** `file_that_cannot_be_deleted_stops_only_a_replica`. It calls the new parameter, so only the script was seen to fail.
