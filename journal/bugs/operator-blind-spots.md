# The operator saw neither a pending replacement nor timeouts

Both were found by a reading of the code.

- `network status` ignored the registry's pending replacement, which blocks other roster commands. It now prints it, and its JSON has
  `pending_replacement`. `replacement_by_a_dead_relay_stays_pending_until_it_is_cancelled_or_redirected` checks that.
- `SelkieRefusingMembers` did not count the code `timeout`, with which relays answer when stores, validators or replicas hang. It
  does now, and `deploy/alerts.test.yml` has the case.
