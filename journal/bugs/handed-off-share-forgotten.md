# An offender escaped if the cut-off validator that took its share left

Found by a model-run test of the core. Two validators were cut off, one took a share and handed it to the other, and was then
removed or wiped. After the heal the member stayed active.

**Cause.** A receiver matched a handed-off share and kept it in memory until the epoch closed. Only the origin had it on disk.

**Fix.** While a member of the cell is unreachable, the first three reachable members put a share of a nullifier that is new
to them into their own backlogs, and so hand it on after the heal. Keeping only new nullifiers ends the circulation. A peer can
make shares up, so each has a quota of 2,048 and then two a second.

Two siblings were found by reading, and fixed without tests of their own. A restart resumed the last 3 s of shares, although on
slow links a handoff waits for 7.5 s, and it now resumes 9 s. Shares that were added while their backlog was loading were
dropped from memory, and the backlog is now loaded again.

**Cost.** With a cell member down, an uncertified share is handed off up to four times instead of once. A restart hands off
three times as many shares. A liar can take 17 MB of a peer's disk.

**Tests.** `handed_off_share_outlives_the_validator_that_took_it`, `made_up_handoffs_take_little_disk_space`.
