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
certificate in that run.

**Cost.** The old rule also survived a third lost disk in a cell that restarts as a whole, which was never promised.

**Tests.** `restarted_cell_votes_with_one_member_down`, and `known_issue_crashed_cell_votes_with_two_members_down`, which is
expected to fail.

## After a clean stop

Two reviews held that a mark of a clean stop cannot help, because an old disk has one too. But such a disk lacks votes only if a *later start* has cast them,
and a start tells its peers its incarnation first.

**Fix.** A validator that has stopped voting writes `clean-stop-v1-0`: its incarnations, its shares and reservations, and the cells in which it could vote. The next start claims the next number,
and votes in those cells once five peers in any state have accepted that claim. Any start in between has needed five peers too, and two sets of five among seven share three. One may lie and one may have lost its disk.
The third reports that start, and the validator takes another number and merges as after a crash. A cell of six needs four peers instead of five; cells of five and seven gain nothing.

| Detail | Why |
|---|---|
| The file has the shares and reservations themselves. | A copy can have the other files from another time, and merged reservations are only in memory. |
| Peers do not count such a validator as recovered. | A start in between can have recorded a peer's incarnation without voting. The copy lacks that, so the peer could take its number twice. |
| Under version 4, the file covers only the epochs that were open at the stop. | A start in between votes in later ones with four informed peers, which share only two with the five. |
| Under version 5, it also covers those that open within 25 s, and every start needs five informed peers in them. | An epoch opens during one short restart in eight. A promise in the file would not bind a start on a wiped disk, or of release 0.4.0. |

**Cost.** One write at the stop, of a few megabytes at the peak. Under version 5, a validator that restarts while three others of its cell are down abstains for up to 25 s longer.

**Open.** A crash, as shown above, and a restart during which an epoch opens that the file does not cover.

**Tests.** `validator::tests::clean_stop`, and the two tests of clean stops in `voting_model.rs`. In the model both restartable validators begin after a clean stop, and each restart brings an empty disk or that stop's copy.
A cell of six has 382,892,551 states and never two certificates, which took an hour, so that test is ignored. A cell of eight was not checked. One peer fewer gives two certificates, and so does ignoring a renumbering.
