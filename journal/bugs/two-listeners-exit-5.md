# `listen --timeout` exited with 5 on a healthy network

Found by a model-run test of phones and homes. Of two listeners that started 20 ms apart, the second failed in 5 of 5 rounds. So did
some that Ctrl-Z had stopped until after their timeout.

**Cause.** `listen` looked at the connection only at the instant of its timeout. The first listener had just closed it.

**Fix.** A listener that has caught up, and is disconnected at its timeout, gets the usual wait to connect and catch up again. The script
passes. Ctrl-Z takes the same path, and was not run.

**Cost.** If the network has failed during the run, `listen` exits 3 s later, or up to 15 s later if dials get no answer.

**Test.** `listener_whose_timeout_ends_while_it_has_no_owner_connects_and_succeeds`.
