# A restarted cell refused messages for 85 s if one member stayed down

Known from the design of [validator recovery](../validator-recovery.md).

**Cause.** A restarted validator needed the records of five recovered peers, or of all seven in any state. After a power cut
nobody is recovered, so one absent member made the cell wait until the open epochs had closed.

**Fix.** Six of the seven suffice. A certificate has five signers. The promise allows one liar and two lost disks, so two
signers keep their records, and one of those is among any six. Groups of five or six have certificates of four votes, and
still need everyone.

The exhaustive model passes with the new rule for groups of 5 to 8, in exactly as many states as before. It has only two
validators that restart, so there six peers always include five recovered ones. That is also the proof: a peer that restarted
with its disk has the records of one that never stopped. The model finds two certificates with five peers in any state, so two
absent members still mean a wait, which cannot be fixed under these assumptions.

Concretely, the five signers can be the two absent members, a liar and two validators that restart on old disks. No honest
validator that runs then has a trace of the certificate, and all see what they would see without it. Any rule that lets them vote gives a second
certificate in that run. A mark of a clean stop does not help, because an old disk has one too.

A second review looked for evidence outside the disk. Peers could hold a signed count of a validator's records from its clean stop, but a crash leaves
none, and the three honest validators may have been cut off while the five voted. For a clean stop it would also take proof that no later start has voted.
That was not built: restarts one at a time already merge five peers with two members down.

**Cost.** The old rule also survived a third lost disk in a cell that restarts as a whole, which was never promised.

**Tests.** `restarted_cell_votes_with_one_member_down`, and `known_issue_restarted_cell_votes_with_two_members_down`, which is
expected to fail.
