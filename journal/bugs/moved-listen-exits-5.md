# `listen --timeout` in a moved home blamed the network

Found by a model-run test of the clients. With unread messages and `--timeout 0`, about half of the runs exited with 5 instead of 1.

**Cause.** `wait_for_network` reduced every error to `false`, which `listen` reported as a timeout.

**Fix.** It returns an error that is not retryable, and `listen` reports that after its last line, unless `--count` was reached.

**Test.** `final_error_is_returned_if_the_timeout_passes_while_messages_are_printed` fails without the fix.
