# The first leader could commit a cut on its own word

Known from [the design of attested cuts](registry-leader.md). Logs of 0.1.0 must replay, so their `Cut` and `DropRelay` count until the first attested
cut. The first leader of a new or just upgraded network could date a checkpoint a year ahead, which stops the chain.

**Fix.** No running release writes these commands. A follower takes one only if its relay already holds the checkpoint of that
height, or if a replica besides the leader has the same entry. A recovery copies by the same rule. The term is no evidence, because
the leader can label an entry with an older one. A refusal is a complaint, so an honest leader whose last entry a crash
kept from all others is replaced, and that uncommitted entry is discarded.

**A second bug.** With the cut refused, the test's registry never started. Each replica writes its own first entry, and openraft truncated
the followers' at the leader's first probe. Without a membership none could campaign, so a first leader that sent nothing more stopped the
network. A follower now reports that conflict and keeps its entry until the leader's replaces it. Our first guess, a vote adopted before
`initialize`, was wrong: writing the entry in that case changed nothing.

**What remains.** An upgraded replica that hears fewer than three others believes the leader. No other could be elected there, so a
refusal would let an honest leader's last entry stop the registry. That takes a liar and two absent replicas in the seconds of the upgrade from 0.1.0.

**Test.** `first_leader_cannot_commit_an_unattested_cut`, which failed without either fix. It starts a new network; no test lies during an upgrade.
