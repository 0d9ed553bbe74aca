# Validator recovery

## Problem

A validator that restarts cannot tell whether its disk is current. If it votes from an empty or old disk, a nullifier
can get two certificates. Its votes from before the crash may also still be in a lying coordinator's hands.

The starting design had a validator abstain until it has merged its peers' records, and had every vote name the
incarnations that its signer knows. It chose the incarnation number in a first round of its own, and had been
model-checked only with numbers that are always fresh.

## Options

| Option | Verdict |
|---|---|
| Abstain until the open epochs close | Safe and trivial, but a power cut of the network would stop it for up to 80 s. Kept only as the fallback for a group that cannot merge. |
| Number from the clock, in seconds | No round needed. It adds about 120 bytes to every certificate (40 varints of 4 bytes instead of 1, calculated), and a clock that goes back reuses a number. |
| A first round to learn the number, then the merge | The starting design. Two round trips on every start. |
| Claim the number on disk plus one, with a random boot nonce, and renumber when a peer knows that number or a higher one from another start | **Chosen.** One round after a plain restart, two after a lost disk. |

## What the model found

`crates/selkie-protocol/tests/voting_model.rs` has one liar, two signals, two restarts with or without the disk, votes
that stay in flight forever, and the renumbering rule. It is exhaustive:

| Group | States | Two certificates |
|---|---|---|
| 5 | 491,086 | never |
| 6 | 2,742,558 | never |
| 7 | 21,491,481 | never |
| 8 | 83,675,708 | never |

The last two took 3 minutes on 8 threads, so they are an ignored test. In a group of 8 the model finds two certificates
as soon as one rule goes: a merge quorum of 4, counting unrecovered peers, counting outdated votes, or keeping a claimed
number that a peer already knows. The last shows that the nonce is needed.

## A gap found on paper

The design let a validator vote without any merge in epochs that opened after its start. Such a validator may have told
nobody its number. If it then loses its disk, the next start can take the same number, and nothing outdates the votes in
flight. So even in those epochs it votes only once enough peers of the group have recorded its incarnation: one less than
the vote quorum, which costs no availability, because a certificate needs that many other validators anyway. The model
has one epoch and does not cover this case.

## Shares without a certificate

The design made the coordinator hand off a share that got no certificate. Two schedules defeat that:

- The coordinator dies for good after two validators have voted. Now every validator treats a share as uncertified until
  the coordinator reports otherwise, and hands it off after 1.5 s.
- A share is handed off before the second share exists, and the second gets a certificate from five other validators,
  which therefore hand off nothing. Now receivers remember handed-off shares while the epoch is open. Those shares are
  unverified, so they never block a vote: otherwise one liar could kill every message that it sees.

## Records that a liar forges

A restarted validator took its peers' merge records on trust. One forged record made coordinators refuse an honest message as
`nullifier_used`, and could take the place of an offender's real share. Unrequested pages and handed-off shares also filled
tables that all peers shared.

Signing the records would not help, because the liar signs too. The rule is now that a share counts as evidence only if it
yields, with a second one, the secret behind the nullifier. Any other conflict costs that validator's vote, and the quorum goes
on without it. Pages count only when requested, handed-off shares are bounded for each peer, and only a share's coordinator can
report its certificate. The five tests of `validator/tests/lying_peer.rs` all failed before `13f4843`.
