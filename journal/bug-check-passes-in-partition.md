# `--check` passed while two relays were cut off from the rest

Found by a model-run test of the operator's tools. The next stop halted all messages.

**Cause.** The check judged only the path from the operator to each relay.

**Fix.** A relay counts as absent if half of those that answer, and at least two, cannot reach it.

**Cost.** None.

**Test.** `relays_that_only_the_operator_reaches_count_as_absent`.
