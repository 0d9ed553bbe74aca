# One dead name server delayed all of a gateway's lookups

**Found by** a model-run review of the dependencies, and confirmed with a test.

**Cause.** Each new connection to a Web Push host started its own blocking lookup, which keeps its thread after the request's timeout. One host may have 1,024 requests, and the runtime has 512 such threads.

**Fix.** Requests to one host share its running lookup.

**Cost.** None. Members that register 512 different dead names can still take all threads.

**Test.** `dead_name_server_delays_no_other_lookup`.
