# A new member's height was reset on a restored network

**Found by** two readings of the code, and reproduced with scripted relays. It was not run on real processes.

**Cause.** A registration or import stored `included_height` without its chain's restore time. The next answer looked like a new
restore, and set the height to 0. A lagging root then counted as a removal, and a lagging answer as current.

**Fix.** Each writer of the height stores the restore time with it: a registration, a repeated one, an import, and the first root of
an adopted identity. An identity code carries it in field 9, which 0.2.0 ignores.

**Cost.** Seven bytes in a code from a restored network. The height in a code of 0.2.0 is still reset once.

**Tests:** `registration_on_a_restored_chain_is_not_undone_by_a_lagging_answer` and `imported_height_is_reset_only_by_a_later_restore`.
