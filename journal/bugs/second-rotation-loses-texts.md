# Two rotations in one minute lost an accepted text

**Found by** a model-run test of homes. A member wrote in the epoch after both calls, and then applied only the second code. Its text stayed accepted, and nobody read it.

**Cause.** The second rotation started one epoch after the first. The maker read that epoch under a secret that nobody else had, and for the writer it preceded the rotation.

**Fix.** A rotation that has not begun is replaced: the new secret has the same epoch, and its first 8 bytes are those of the former plus one, so it is the greater. The holder of the former
code still faces 192 unknown bits. Drawing uniformly above the former secret would have run out of room after a few dozen rotations.

**Test.** `further_rotations_in_one_epoch_replace_the_first`.
