# After the upgrade, a former phone displaced the current one

**Found by** a model-run test of moves between phones. An imported home of 0.2.0 stayed `active` after a later takeover, and its queued
message took the identity back.

**Cause.** The fix in `bugs/shared-leaf-after-upgrade.md` treated it as a copy, which takes over from any leaf.

**Fix.** It keeps `may_share_leaf`, so another leaf makes it `Moved`. The flag is cleared before it requests a relocation from its own leaf,
because a lost answer must not look like a displacement. `send --no-wait` refreshes the membership before its takeover.

**Cost.** One more request for that command. A home that is closed in the middle of its relocation continues like a copy.

**Tests:** `upgraded_home_takes_over_only_from_its_own_leaf`, `imported_home_notices_its_displacement_after_the_upgrade_unless_it_had_yet_to_take_over`.
