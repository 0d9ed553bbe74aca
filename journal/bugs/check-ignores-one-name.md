# `--check` could not pass with two leavers at `pending_shares`

A lead from a reading of the code.

**Cause.** `--ignore` took one name, but serves both for the one absent relay and for each leaver's `pending_shares`.

**Fix.** It can be repeated. Two ignored relays of the roster still fail the check.

**Test.** `pending_shares_of_two_leavers_are_accepted_beside_an_ignored_relay`.
