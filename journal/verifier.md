# Making Groth16 verification fast

## The problem

Five relays verify each message, and the budget for everything is about 830 µs of CPU per message. Verification on
blst takes 1.5 ms or more for one proof, so it decides the network's capacity. A quiet relay sees batches of one, a busy
one 4 to 128, and a flooded one batches in which half the proofs are invalid. Each case needs its own strategy.

## Measuring

The machine is a virtual AMD EPYC (Zen 4, 2.55 GHz) shared with other work. A loop of independent 512-bit IFMA
instructions took 0.40 ns each at one time and 0.65 ns at another, and the same verifier binary varied by a factor of
two, so alternating whole runs could not resolve a 5% change. What worked was to pin both binaries to one core, run
them at the same time and compare thread CPU time: they then see the same interference. Gains below are the median ratio
on five cores, mostly within ±2%. They used simulated proofs with six inputs, three of them shared.

## Roofline

Zen 4 issues one 512-bit IFMA per cycle. With eight 52-bit limbs, a product and a Montgomery reduction are 128 each, so
a field multiplication costs at least 32 cycles per lane. The roofline is the number of IFMA instructions, counted with
temporary counters in the kernels, times 0.39 ns. "Best" is the fastest call observed.

| Batch | IFMA per proof | Roofline, µs | Best, µs | Share |
|---|---|---|---|---|
| 1 | 1,118,000 | 438 | 574 | 76% |
| 4 | 469,000 | 184 | 274 | 67% |
| 16 | 269,000 | 105 | 137 | 77% |
| 64 | 188,000 | 74 | 100 | 74% |
| 512 | 134,000 | 53 | 71 | 74% |
| half invalid | 617,000 | 242 | 326 | 74% |

The rest is carries, additions and stores. They are not free: pairing each IFMA with one vector addition raised its time
from 0.40 to 0.53 ns.

## What was tried

The first vector version had a Karatsuba tower with lazy reduction, projective lines, one proof per lane for separate
verdicts, and one Fp12 element across six lanes for whatever a batch does only once. At best it took about 900 µs for
one proof, about 135 µs each in a batch of 64 and about 400 µs each in a flood. That design is the commit
"Add an AVX-512 IFMA verifier backend".

| Change | Time, relative to the version before | Kept |
|---|---|---|
| One proof across the lanes, instead of in one lane of eight | 0.25 for one proof | yes |
| Inlining the product and reduction kernels into each Fp2 operation | 0.81 to 0.83 at every size | yes |
| Operators that take limbs by value, with prepared operands in the six-lane layout | 0.94 for 1, 0.91 for 8, but 1.05 for 64 and 1.08 in a flood | yes |
| Line products as schoolbook sums in registers (18 Fp2 products instead of 13) | 0.93 for 64, 0.96 in a flood | yes |
| Dense Fp12 products the same way and in place, without the Fp6 layer | about 0.93 in a flood, inferred from 0.88 together with the next row | yes |
| Karabina's compressed squarings | 0.94 in a flood | yes |
| Doubling a single B across the lanes | 0.82 for one proof | yes |
| Affine lines with one inversion per step | 1.14 for 16, 1.04 for 24, 0.98 for 32, 0.89 for 64, 0.77 for 512 | from 29 |
| G1 checks through 64 random subset sums | no change for 96, about 0.95 for 128, 0.82 for 512 | from 96 |
| Subset sums in the portable backend, for G1 and G2 | 0.96 for 64, 0.90 for 128, 0.77 for 512 | from 128 points |
| Building operand arrays with `array::map` | 1.09 for 512 and 1.11 in a flood | no |

Three ideas were in the first version and were not measured alone: the check of B falls out of the Miller loop, which
computes `[z]B` anyway; the weights are sparse in `Z[λ]`, so they reuse the doublings of the G1 check; and the public
inputs use fixed-base tables.

## Wrong guesses

- **Fewest multiplications wins.** An unreduced Fp2 product is 2 KiB, and Karatsuba adds and subtracts such values in
  memory. Schoolbook sums do 38% more products for a line and were faster.
- **The compiler removes copies.** It did not for arrays of call results, nor for values returned through `map`. Hence
  the in-place methods and the arrays of references.
- **The limb bounds were checked on paper.** The affine loop adds one to the bound for each line, and a step can have
  two lines for each of 64 groups. It reached 516 against a limit of 512. Random proofs never showed it; the bound
  tracking in the unit tests did, on its first run. The loop now shrinks its product every 32 lines.

## Invalid proofs in a batch

Bisection was rejected on paper: it pays the fixed cost of an equation many times exactly when a relay is under attack.
Instead the verifier keeps a moving average `p` of the invalid fraction and combines about `sqrt(2 / p)` proofs, or none
above `p = 1/16`. A failed combination is verified proof by proof, so the worst case is one combined and one separate
verification for each proof. Because an attacker controls `p`, traffic classes should not share it: see `Verifier::fork`.

## The flood target is missed

The target was 14 times zerokit, which takes 2.6 ms on an undisturbed core: 186 µs. That is below the 242 µs roofline of
this algorithm on Zen 4, so no tuning reaches it. When half the proofs are invalid, testing them in pairs or triples saves only an eighth
of the equations, and each proof needs its own three Miller loops and final exponentiation. The profile is 39% sums of
Fp12 products, 23% other Fp2 products (mostly cyclotomic squarings) and 12% G1 work.

These remain, with estimates from operation counts only. Together they would give about 10 times, so they were not built.

| Option | Estimated gain in a flood |
|---|---|
| Merging four steps of the gamma and delta loops into one precomputed function | 5% |
| Affine lines across many groups of eight | 4% |
| One Karatsuba level over the schoolbook sums for dense products | 4% |
| Subset sums for the G1 checks | 7%, which an attacker removes with one point outside G1 |
