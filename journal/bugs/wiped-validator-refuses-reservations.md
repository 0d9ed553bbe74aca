# A wiped relay was ready, but refused reservations

**Found by** a model-run test of [stored reservations](lost-reservations.md). With one of five relays wiped and another down, `selkie send` took 74 s.
A restart after the wipe had the opposite fault: the validator granted a nullifier whose reservation it had lost.

**Cause.** The merge brought back no reservations. A validator abstained instead, if this start had detected a loss of its disk.

**Fix.** Merge pages carry reservations, with a second cursor. Every start merges them, so it need not detect the loss. A validator that knows more digests of
a nullifier than a grant can list refuses it, so a liar's digests displace none.

**Cost.** About 90 bytes per reservation in each merge. Merged ones stay in memory only. By calculation, a full flood of reservations takes over 100 MB per epoch,
and keeps a validator that restarts from voting until the epoch ends.

A validator could still [forget a grant that its peers lacked](wiped-validator-forgets-grant.md).

**Tests.** `wiped_validator_grants_reservations_as_soon_as_it_votes`, `validators_that_have_lost_reservations_merge_them_before_they_grant_another` and
`merge_brings_back_a_reservation_behind_several_pages_of_others` fail without the fix. On real relays, the send takes 0.9 s.
