# Tests that had never been seen to fail

A model switched off each of these rules in turn, and ran its tests.

| Rule | Result |
|---|---|
| No height is confirmed beside an unread backup, to replicas or to a restore | Three tests fail. |
| Nor before the merged backup is written | None failed. `relay_confirms_no_height_until_it_has_written_the_chain_of_its_backup` now does. |
| The clock's floor needs two relays, and ends within a lease | Its test fails for each. |
| The owner's scrub | Its test fails. No test covers the line that starts the task, whose first run is after ten minutes. |
| Several `--ignore` | The unit test fails, but no test passed the option to the program. `metric_and_check_show_a_registry_that_has_lost_its_majority` now does. |
| The leader needs a working majority | The replica's test fails, but none read the metric. The same new test does. |
| `selkie_departed`, and links to the roster only | Their test fails for each. |
| The alerts of a departed relay | `deploy/alerts.test.yml` fails with both earlier versions of the rules. CI does not run it. |
| A port's TCP reservation | Its test fails. |
| A paste without canonical mode | Its test fails. |
| The second hop: its use, bypass, timeout, the timeout's budget and cancellation, disjoint accusers in either role, capacity, quotas, cancelled messages and the reply limit | Each fails one or more tests. |
| The second hop confirms a message | None of its tests in the relay failed. `only_a_message_is_confirmed_to_its_proxy` now does. |
| A proxy that is the second hop skips that role | None fails. The role would send the same frame. |
