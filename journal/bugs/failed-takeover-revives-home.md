# An upgraded former phone displaced the current one

**Found by** a model-run test of the fixes up to 595bf85. The home's first send after the upgrade met a registry outage. After a
move, `listen` there took the identity back.

**Cause.** `store_report` clears `may_share_leaf` before it requests the relocation, because a lost answer must not look like a
displacement. It had asked only for the tree by then, which relays serve without the registry.

**Fix.** Such a home first gets its leaf from the registry, which confirms it through a majority.

**Cost.** One more request, once.

**Limit.** If the outage starts between that answer and the relocation's, the home cannot tell whose relocation a later leaf is. It
then finishes its takeover later, as an interrupted import does.

**Test.** `upgraded_home_stays_displaced_after_a_failed_takeover` fails on the earlier code.
