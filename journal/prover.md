# The prover

## Problem

The goal was twice zerokit's speed, cold and cached, on a larger curve and without AVX-512. The first version
(commit 82095a2) used blst's Pippenger and arkworks' FFT. It reached 1.6 to 1.7 times cold and 1.5 to 1.6 times cached.

## Structure, from the first version on

- **No B in G1.** The usual blinding needs a copy of B in G1, about 2,600 more bases. Computing the proof without blinding
  and re-randomizing it gives the same distribution for four point multiplications.
- **The cache is a difference.** The points are linear in the scalars, so the cache keeps the last scalars and points, and
  a proof multiplies only the difference. That covers a repeated root, and also a new root that changed only the upper
  levels. It needs no invalidation rule, so a stale cache cannot give a wrong proof.
- **Prepared proofs.** `x` occurs only as a left factor, so B is constant, and A and C are affine in `x`. Preparing is two
  cached proofs, at 0 and 1. It costs 1.7 times one cached proof, because the quotient is dense both times.

## Changes

One core of a shared AMD EPYC (Zen 4), release profile, all versions run side by side three times. A run is the best of
15 proofs; the table has the best and the worst run in ms. Other load on the machine caused the spread. Each row adds to
the row above unless it says otherwise.

| Change | Cold | Cached | Bucket of 1,024 leaves |
|---|---|---|---|
| blst's Pippenger | 330 to 367 | 126 to 131 | 11.6 to 14.6 |
| Affine bucket sums with shared inversions; buckets reduced by rows and columns | 260 to 357 | 105 to 118 | |
| GLV endomorphism | 236 to 316 | 98 to 123 | |
| One multiplication for the private variables and the quotient | 231 to 244 | 91 to 104 | |
| Scalar field operations through blst | 228 to 257 | 91 to 99 | 13.1 to 13.4 |
| One Montgomery reduction for each inner product | 233 to 254 | 94 to 98 | 7.5 to 7.7 |
| The same version, measured again with the next two | 225 to 325 | 90 to 131 | 7.2 to 11.0 |
| Coordinates as direct blst calls, not blstrs operators | 201 to 281 | 83 to 113 | |
| Scalar field back to arkworks | 193 to 201 | 78 to 91 | 6.6 to 7.0 |
| Barrett division for the GLV split, not bit by bit (one run) | 190 | 77 | |

Wrong guesses:

- blst's scalar field assembly was expected to beat arkworks' portable code. It was slower: a share went from 42 to 60 µs,
  probably because every operand is copied around a call that cannot be inlined.
- Affine sums were expected to bring a cold proof to 170 ms at once. A profile showed about 15% in the code around the
  field calls: blstrs copies operands and compares in constant time. That is why `curve/coordinate.rs` has `unsafe`.

## Rejected: shifted tables

Commit faf8ef6 stores each C base shifted to every window, so that all windows share one set of buckets. By operation
count that saves a fifth of the additions of a cached proof's largest multiplication. Measured over five runs, the best
cached proof went from 72 to 69 ms, and the best cold proof from 173 to 187 ms. The table is 15 MB, so sorting points into
buckets probably leaves the L2 cache. Building it took 0.9 s on a loaded machine, which a command-line `send` would pay
every time. Reverted.

## Roofline

blst on this core: 45 ns for a base field multiplication, 5 ns for a subtraction, and 140, 104 and 11 ns for a
multiplication, squaring and subtraction in the extension field. An affine addition is then at least 0.30 µs in G1 and
0.87 µs in G2.

| | G1 additions | G2 additions | FFTs and hashes (estimate) | Floor | Best measured |
|---|---|---|---|---|---|
| Cold | 274,000 | 74,000 | 8 ms | 155 ms | 173 ms |
| Cached | 137,000 | 14,000 | 8 ms | 61 ms | 72 ms |

The rest is sorting, inversions and the projective running sums. Going below the floor needs fewer S-boxes or a faster
field multiplication. Not tried: folding the two FFTs of `c` into the key (about 2 ms), and a faster Grain LFSR
(deriving Poseidon's constants took 28 ms at the start of a process on a loaded machine).

## The simulator

A simulated proof draws A and B as a secret origin plus a 60-bit multiple of the generator, at five table additions each,
and only C needs a full-length multiplication. On one core of an idle AMD EPYC (Zen 3), over three runs, a valid proof took
37 to 50 µs, an invalid one 24 to 32 µs, and a re-randomization 0.6 to 0.7 ms. With the machine fully loaded a valid proof
took up to 82 µs.
