# A review of the Ed25519 arithmetic

The field and comb arithmetic of `selkie-protocol/src/ed25519` had had no review. A model that did not write it followed the
bounds of the limbs through each formula, for both the 64-bit and the IFMA multiplier, and found no fault. The largest
operand is `c + c + g` in the doubling, at three times the bound of a product, and the multipliers take eight times.

`sums_equal_those_of_curve25519_dalek_for_any_point_and_extreme_scalars` compares 4,000 sums with that library, over points of
prime, mixed and small order and scalars at the comb's tooth boundaries. It passed on a CPU with IFMA. This is no external audit.
