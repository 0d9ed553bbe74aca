# An upgraded former phone displaces the current one

Found by a model-run test of the fixes up to 595bf85. It is still open, and no fix was tried.
Its first send after the upgrade met a registry outage. After a move, `listen` there took the identity back.

**Cause.** `store_report` clears `may_share_leaf` before the relocation is answered, and the request for a takeover never expires.

**To try.** Ask the registry before clearing the flag.

**Test.** `known_issue_upgraded_home_stays_displaced_after_a_failed_takeover`.
