# The quota ignored a cut from the registry

**Found by** reading. A home within an hour of its takeover showed 10 messages while it was cut off and could send none.

**Cause.** The quota knew only the ids that earlier homes may use, and not those left to later ones.

**Fix.** Each view records whether its checkpoint is too old, and the quota counts the ids that remain in that epoch.

**Cost.** One query per view. A home that has not been online in the epoch cannot know of a cut, and one that saw it learns
of the heal with its next view.

**Test:** `quota_shows_what_a_cut_off_home_can_send`.

It fails on the earlier code. It was not run on real processes.
