# Two homes that 0.2.0 had left on one leaf both sent after the upgrade

**Found by** a model-run test of membership, and left open in `bugs/refund-before-upgrade.md`. The member was slashed.

**Cause.** The migration kept each home's right to bind ids. So did that of a displaced home whose leaf a takeover had drawn again.

**Fix.** Of two homes, at most one has drawn the keys, and one takeover separates them. An imported or copied home therefore takes over
at its first send after the upgrade. 0.2.0 stored `first_exclusive_epoch` at an imported home's takeover. A copy shows in a channel
that was joined before its stamp file was created.

**Rejected.** A takeover of every upgraded home closes the rest. But a checkpoint has 32 relocations, and 7 beside the peak's 50 other
changes. By calculation, 60,000 phones that upgrade together would wait up to 2.4 hours to send, while each repeats its request every second.
A claim that the registry records without a relocation would avoid that wait. It needs a new request, and was not tried.

**Cost.** Such a home's first message waits 20 to 80 s, and its quota is 10 for one lease. If it was displaced and has not noticed, its
send or its queued message displaces the other home, as a copy's does.

**Open.** Homes that show neither mark: a copy without an older channel, or on a file system without birth times, an import by 0.1.0,
and an original home that was displaced under 0.2.0 and whose leaf a later takeover draws.
`bugs/undetected-copies.md` has since narrowed the slashing of these to its open cases.
See `known_issue_copy_without_an_older_channel_shares_its_leaf_after_the_upgrade`.

**Test:** `home_that_was_imported_or_copied_before_the_upgrade_takes_over_before_it_sends`.
