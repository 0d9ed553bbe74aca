# A model test of the phone

**Problem.** Tests on real programs found over a hundred bugs in how a member's devices, contacts, restores and rotations combine. Each script covers one case that somebody thought of.

**Design.** `crates/selkie-client/tests/core/model/` runs three members with up to three devices each against real relays in virtual time. One device runs at a time, with its own clock, and each
member has its own leaf and quota. A history has 65 steps. An impossible step does nothing, so every subsequence is a history, and shrinking only deletes steps. The oracle sees the calls and
acceptances, and reports the first violation of each rule, so that a frequent one hides no other.

**On 0.4.0,** 32 of the seeds 0 to 59 fail:

| Rule | Seeds |
|---|---|
| A control change takes the next free id | 26 |
| A restore undoes no block, removal or rotation | 4 |
| A text is shown once | 2 |
| `is_own` marks exactly the member's texts | 2 |
| No text of an excluded party is shown | 1 |

It found one new bug: [an imported device delivered a repeat](bugs/import-delivers-repeat.md).

Seeds 83 and 104 later showed that [one second hop could block a catch-up](bugs/only-second-hop-blocks-reads.md). With that fixed, they and the seeds 100 to 194 pass.
The seeds 195 to 330 passed once writes needed [evidence of a recent read](bugs/sleep-skips-channel-wait.md), and 331 to 346 after [the fixes for outages](bugs/outage-skips-waits.md). A seed takes about 15 s of CPU time.

**At `ed88c916`, 499 of the seeds 0 to 499 pass.** Seed 466 [gives two chats opposite names on two devices](bugs/suffix-differs-between-devices.md).

**What it misses.** Those seeds show none of 0.4.0's bugs in reused invites, changes of the inbox, wrong clocks or erasure, although the steps and rules exist: they need three or four steps on one
device, and the generator draws each step's device anew. It has no push, no files, and no two devices online at once.

**Wrong guesses.** The first catch-ups after a skipped period never ended, because the rig's relays restarted in the middle of an unfrozen epoch. Skips now end at an epoch's start. A first generator
began with lone devices and no contact, and spent most steps on invites that nobody accepted.
