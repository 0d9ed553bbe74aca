# The first leader could commit a cut on its own word

Known from [the design of attested cuts](../registry-leader.md). Logs of 0.1.0 must replay, so their `Cut` and `DropRelay` count until the first attested
cut. The first leader of a new or just upgraded network could date a checkpoint a year ahead, which stops the chain.

**Fix.** No running release writes these commands. A follower takes one only if its relay already holds the checkpoint of that
height, or if a replica besides the leader has the same entry. A recovery copies by the same rule. The term is no evidence, because
the leader can label an entry with an older one. A refusal is a complaint, so an honest leader whose last entry a crash
kept from all others is replaced, and that uncommitted entry is discarded.

**A second bug.** With the cut refused, the test's registry never started. Each replica writes its own first entry, and openraft truncated
the followers' at the leader's first probe. Without a membership none could campaign, so a first leader that sent nothing more stopped the
network. A follower now reports that conflict and keeps its entry until the leader's replaces it. Our first guess, a vote adopted before
`initialize`, was wrong: writing the entry in that case changed nothing.

**A third.** An upgraded replica that heard fewer than three others believed the leader, because no other could be elected there. It now
takes only a cut whose time is not in the future, and whose heights its own relay has reached. Any other entry needs a second holder.
The cost: if an honest leader of 0.1.0 alone holds an unpublished `DropRelay`, the upgraded registry waits for a fourth replica.

**Tests.** `first_leader_cannot_commit_an_unattested_cut` failed without either of the first two fixes, and
`upgraded_replicas_take_no_harmful_unattested_command_while_two_are_absent` without the third.
