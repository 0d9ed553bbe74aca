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

Zen 4 issues one 512-bit IFMA per cycle. With eight 52-bit limbs, a product and a Montgomery reduction are 128 each. The
roofline is the number of IFMA instructions, counted with temporary counters in the kernels, times 0.39 ns. "Best" is the
fastest call in one alternating run. The last column is the first release, in the same run. The table and the profile
below are from the end of the second round.

| Batch | IFMA per proof | Roofline, µs | Best, µs | Share | First release, µs |
|---|---|---|---|---|---|
| 1 | 729,000 | 284 | 388 | 73% | 562 |
| 2 | 559,000 | 218 | 300 | 73% | 426 |
| 4 | 353,000 | 138 | 189 | 73% | 234 |
| 8 | 260,000 | 102 | 135 | 75% | 160 |
| 16 | 222,000 | 87 | 117 | 74% | 140 |
| 32 | 203,000 | 79 | 96 | 83% | 113 |
| 64 | 172,000 | 67 | 86 | 78% | 99 |
| 512 | 125,000 | 49 | 66 | 74% | 77 |
| 8, half invalid | 458,000 | 179 | 222 | 80% | 319 |
| 512, half invalid | 363,000 | 142 | 190 | 75% | 334 |

The rest is not free. In loops of independent IFMA instructions, with one other instruction mixed in:

| Other instruction | ns per IFMA |
|---|---|
| None, or a broadcast, a zeroing or a register move for each | 0.41 |
| An addition for each | 0.47 |
| A 512-bit load for each | 0.48 |
| A 512-bit store for every eighth | 0.43 |
| A 512-bit store for every fourth | 0.54 to 0.59 |
| 16 stores in a row for every 120 | 0.47 to 0.51 |

A store in a burst costs about two cycles of the multiplier, so an algorithm that trades products for values in memory
gains much less than its operation count says. The profile of a flood is 34% sums of products in Fp12, 22% trace chains,
7% preparing operands, 15% other products in Fp2, 3% delta's functions, and the rest G1, inversions, tables and copies.
For one proof it is 21% products in Fp12, 16% trace chains, 14% products in Fp2 and 18% G1.

## The first release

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

## The second round

The first release verified a flood 7.8 times as fast as zerokit, against a target of 14. Its journal argued that no
tuning could reach that, which was true, and that other algorithms would give about 10 times, which was wrong.

For these rows the old and the new binary ran on one core and alternated after every batch. The figure is the median ratio
of their times. Two processes of one binary differ by up to 2%, and the machine's other cores were overloaded. The
flood column is for batches of 8 or of 128 to 512, whichever the change affects.

| Change | 1 | 2 | 8 | 64 | Flood | Kept |
|---|---|---|---|---|---|---|
| Karatsuba on the limbs of every product | 1.12 | 1.09 | 1.05 | 1.07 | 1.04 | no |
| The same only for reused operands, written in place; Fp12 squarings with 18 products | 0.95 | | 0.95 | 0.95 | 0.90 | yes |
| Together: the key's functions in segments, four lanes per point, and in a flood affine lines, subset checks and 32 squarings on traces | 0.89 | 0.82* | 1.03 | 1.01 | 0.85 | yes |
| Mixed additions of table entries, and shifts in place of small multiplications | 0.99 | 0.98 | 0.99 | | 1.00 | yes |
| Folding six columns of a reduction | 1.00 | | 0.99 | | 0.99 | yes |
| The final exponentiation on traces, with prepared operands | 0.91 | 0.93 | 0.96 | | 0.99 | for one element |
| Its chains in lanes without prepared operands | | | | | 0.95 | yes |
| Prefetching table entries, and summing shared inputs once | 0.98 | | 0.99 | | 0.97 | yes |
| A branch instead of a blend for the rare overflow of an operand's halves | 0.99 | | 0.99 | | 0.99 | yes |
| Storing a flood's lines, then running one loop after another; alpha and beta as the start value | 1.00 | | | | 0.98 to 1.00 | yes |
| Multiplying the lines of eight steps at once (0.96 for 16, 0.94 for 24) | | | 0.98 | | | from 8 |
| Tables of lines for the inputs, with 13 teeth and 1 MiB each | | | | | 0.96 | yes |
| The same with 15 teeth and 4 MiB, against 13 | | | | | 0.99 | no |
| Scaling both curves so that a line needs one product less | | | | | 0.99 | no |
| Unrolling the sums of products | | | | | 1.01 | no |
| Rolling the two halves of an Fp2 sum into a loop | 1.02 | | 1.01 | | 0.99 | no |
| All that was kept, against the first release | 0.71 | 0.73 | 0.86 | 0.88 | 0.59 | |

The third row is the quotient of two runs against the first release, and its parts were not measured alone; the starred
figure includes the row above. Switched off later, four lanes per point were worth 0.95 for 3 or 10 proofs and 0.99 for 4,
and a flood's affine lines 0.99 for 48 proofs.

Three ideas gave most of the gain.

- **Segments.** The lines of five steps for a fixed G2 point multiply to a function with about 32 terms. Evaluating it and
  multiplying once replaces five sparse products.
- **Traces.** Only a yes or a no is needed of the final exponentiation, and four of its five exponentiations are by
  integers. XTR chains do those on traces, at 1.5 small steps for each bit. Traces cannot be multiplied, but whether
  conjugates of three elements multiply to one was a polynomial division in Fp4, of 29 such steps.
- **Lines as table entries.** Up to factors that the final exponentiation removes, an element of Fp12 has four
  coordinates, and so has a line with a leading one. A precomputed pairing can therefore be stored as a line. Sixty sparse
  products replace 96 additions in G1 and gamma's whole loop.

## Wrong guesses

- **Fewest multiplications wins.** An unreduced Fp2 product is 2 KiB, and Karatsuba adds and subtracts such values in
  memory. Schoolbook sums do 38% more products for a line and were faster.
- **The compiler removes copies.** It did not for arrays of call results, nor for values returned through `map`. Hence
  the in-place methods and the arrays of references.
- **The limb bounds were checked on paper.** The affine loop adds one to the bound for each line, and a step can have
  two lines for each of 64 groups. It reached 516 against a limit of 512. Random proofs never showed it; the bound
  tracking in the unit tests did, on its first run. The loop now shrinks its product every 16 lines.
- **Additions are the overhead.** On that model, Karatsuba on limbs should have gained 11%, and it lost 4 to 12%. It doubled
  the stores of most kernels, and stores are what costs.
- **Then stores are the overhead.** An Fp2 product with 32 stores instead of 69 was no faster. Probably a short kernel
  waits for its carry chains at both ends; without hardware counters that could not be confirmed.
- **Copying table entries first overlaps their cache misses.** The copy took 3.6% of a flood; a prefetch hides it.
- **Memory is free.** Storing a flood's lines in 16 vectors made it 6% slower, because glibc returned them to the kernel
  after every batch. They are now one allocation.

## Invalid proofs in a batch

Bisection was rejected on paper: it pays the fixed cost of an equation many times exactly when a relay is under attack.
Instead the verifier keeps a moving average `p` of the invalid fraction and combines about `sqrt(2 / p)` proofs, or none
above `p = 1/16`. A failed combination is verified proof by proof, so the worst case is one combined and one separate
verification for each proof. Because an attacker controls `p`, traffic classes should not share it: see `Verifier::fork`.

## Review of the final exponentiation

The test on traces is this project's derivation, so a model that had not written it reviewed it. It found no flaw.

| Question | Answer |
|---|---|
| Can a wrong conjugate pass? | Passing means `m^e = 1` for one of nine exponents. The right one has `gcd(e, h r) = h`. The other eight have a gcd of 1, so they accept only `m = 1`. |
| Can a valid value fail? | No. The right exponent is `h`, and the formulas are polynomial identities, so repeated roots do no harm. |
| Zero divisors | The traces are in a field, and their formulas never divide. A decompression that would divide by zero falls back to plain squarings. |
| Subfields | `h r` is coprime to `p^4 - 1` and `p^6 - 1`, so they meet the cyclotomic subgroup only in one. A factor in a subfield vanishes in the easy part, as it should. |
| Zero | It has a test of its own. |
| What can an attacker choose? | Nothing that matters: the argument covers every element of Fp12, not only the values of Miller loops. |

A throwaway model in Python, with Fp12 as one polynomial ring, confirmed the exponent, the gcds and the polynomial of the nine
products. It gave the right verdict on 60 elements: one, r-th powers and elements of order 4,513, the smallest factor of `h`,
each alone and times an element of order r. Two unit tests now cover such elements and repeated roots.

The reviewer then replaced the division by Cardano's formula, which is therefore not independently reviewed. With `t` the trace of
`1 / m`, the two sides of its equation differ by `4 3^6 Π (t - Σ x_i y_π(i))` over the six permutations π, which was checked at 200
random points modulo `2^127 - 1`. If a factor is zero, its three terms have the sum `t`, the product one, and, by the Frobenius map
`p^6`, inverses with the sum `conj(t)`. They are then the conjugates of `1 / m`, which is the condition above. The model and the
unchanged tests give the same verdicts.

## The third round

The second round left the flood at 12.3 to 13.4 times zerokit in six runs, against a target of 14.

Whole batches were too noisy this time, at a load average of 40 to 90. So the old and the new crate were linked into one
program, which alternated runs of about 25 µs of one kernel and compared the fastest 0.2% of them. Loops in assembly gave the
cost model. The figures are cycles for 256 IFMA instructions and the others named.

| Other instructions | Spread evenly | In one burst |
|---|---|---|
| 64 additions, shifts or loads | 257 to 259 | 257 to 266 |
| 128 of them | 257 to 259 | 284 to 298 |
| 16 stores | 273 | 281 |
| 64 stores | 359 | 390 |
| 64 `vpmuludq` | 321 | 324 |

So a store takes one to two cycles from the multiplier wherever it is, other instructions are free in bursts of up to 64, and
there is no second multiplier. The flood column is a median ratio of whole batches, within about ±1%, or in parentheses the
kernel's gain times its share.

| Change | Kernel | Flood | Kept |
|---|---|---|---|
| Fp12 squaring with 21 products of 24 operands, instead of 18 of 48 | 0.93 | (0.99) | yes |
| Operand addresses as constants; copying arrays of them had stalled on store forwarding | 0.96 for a line | (0.985) | yes |
| Trace steps with Karatsuba on limbs, one factor in registers at a time | 0.85 to 0.95 | (0.98) | yes |
| The same with both factors prepared first | 0.94 to 0.96 | | no |
| The same with all factors in memory | 1.2 | | no |
| Schoolbook trace steps with 32 stores instead of 135 | 1.01 | | no |
| Trace factors without masks | 0.98 | (0.996) | yes |
| Cardano's formula: 17 steps instead of 29 | 0.98 for one proof | (0.99) | yes |
| Together: products only in the subfield that is needed, a shrink after every third squaring, segments evaluated in place | 0.96 for the final exponentiation | 0.96 to 0.99 | yes |
| 13 segments instead of 14 | 0.99 for one proof | 0.995 | yes |
| Tables with 15 teeth instead of 13 | | 0.976 to 0.992 | yes |
| The affine step in place, with `2 y` as a coordinate | 0.99 for 512 | | yes |
| Karatsuba on limbs in registers for Fp2 products and squares | 1.00 to 1.13 | | no |
| An Fp2 product with one unreduced value in memory | 1.17 | | no |
| IFMA as ordered inline assembly, which halved the stores of G1 doublings | 0.96 to 1.04 | | no |
| Operands of 8 limbs, with the sum of halves computed at each use | 0.97 to 1.05 | | no |
| Winograd's inner product for the key's functions | | 1.00 | no |
| Prefetching in eight parts between products, or into L2 | | No gain; the stalls look like page walks | no |
| 16 groups in an affine loop instead of 32 | | 1.01 | no |
| Affine lines from 20 proofs, or subset sums from 72 | 1.03 for 24, 1.04 for 80 | | no |
| Regrouping the factors of the trace chains | Saves 1 step of 334 | | no |

Before the last kept row, the total against the second round was 0.92 for a flood of 512, 0.94 for one of 8, and 0.97 to 0.98
for valid batches of 1 to 512. The larger tables were rejected in the second round, and are a real trade: they cost 9 MiB more for
RLN messages, and the first failed batch takes 100 to 150 ms longer on a busy machine.

The wrong guess of this round was that stores explain everything. Kernels with a quarter of the stores were no faster when their
additions came in long bursts, and the order in which the compiler emits them decided most rows. Deleting the carries after a reduction,
or the offset before a product, gives wrong results and showed that each is worth only about 2%.

Six full runs of the benchmark, on a core that also served the disk's interrupts, gave 14.37, 13.96, 15.53, 12.46, 14.27 and 13.38
for the flood. The median is just above the target, and the spread is the machine's: no idle machine with IFMA was available. Page walks
for the tables and the stored lines are about 3% of a flood. Huge pages might remove them, but the relay's allocator is built without
those, so they were not tried.

These were only estimated, from operation counts:

| Option | Estimated gain | Why not |
|---|---|---|
| Fewer equations than proofs, by syndromes over groups of six | 7% of a flood | Needs the values in Fp12 that the traces no longer give, and an attacker defeats it with related errors |
| A Weil pairing, which has no hard part | A loss | Its three more Miller loops cost more than the final exponentiation |
| One function for two doublings of B | Under 1% of a flood | Its coefficients cost three more products in Fp2 |
| One Karatsuba level over the dense products | Under 1% of a flood | Its extra operands cost most of what it saves |
| Checking G1 only for accepted proofs | 1% of a flood of 512, 5% of a small one | Changes which error a proof gets |
| Subset sums with coefficients 0 and ±1 | 2% of a batch of 512 | Eight lanes give 63.4 bits instead of 64 |
| Caching the sum of the root and the external nullifier | 2% of one proof, nothing in a combined equation | Needs a lock and an eviction policy |
| Weights that sum to one, which makes alpha and beta a constant | 7% for 2 or 3 proofs only | A special case where CPU is not scarce |
| Compressed squarings for one element | Under 1% of one proof | The inversion costs what they save |

The benchmark's flood is not the most expensive one. One point outside G1 in each batch makes the subset check fail, and
every point is then checked, which by the operation counts adds about 15%.

## Strategies and figures at `6a3a3ed`

| Proofs | What the IFMA backend does |
|---|---|
| 1 | Spreads an Fp12 element over six lanes, and each point over four |
| 2 to 4 | One combined equation, with two G2 points in a vector |
| 5 to 32 | Each proof's points take a lane. From 8 proofs, the lines of eight Miller steps are multiplied at once |
| 33 to 95 | Shares one inversion per Miller step, for affine lines |
| 96 to 512 | Also checks G1 membership through 64 random subset sums. Larger batches are split |
| After a failure, or in a flood | Eight separate equations at once, one in each lane; affine lines from 29 proofs, and subset sums from 96 |

In every case the Miller functions of the key's points are precomputed in segments of about five steps, and four fifths of
the final exponentiation run on traces to Fp4.

The benchmark verifies 512 real RLN proofs from their bytes, checks every verdict, and alternates with zerokit 3.0.0
(BN254, also uncompressed) for seven rounds. The invalid proofs are well formed, so only the pairing equation rejects
them. A run reports the median thread CPU time per proof, and the median of the rounds' ratios as the speedup. The table
covers six runs on one core of a virtual AMD EPYC (Zen 4, 2.55 GHz) that other work kept at a load average of 19 to 43. That
load slows either side by up to a factor of two: zerokit took 2,576 to 5,632 µs.

| Case | Selkie, µs | Median speedup | Range |
|---|---|---|---|
| `verify_flood`: batches of 512, half invalid, sustained | 188 to 361 | 14.1 | 12.5 to 15.5 |
| `verify_batch`: batches of 512 | 68 to 127 | 37.8 | 35.5 to 42.6 |
| `verify_single`: one proof | 450 to 783 | 5.8 | 5.1 to 6.5 |
| `verify_portable_batch`: batches of 512 without AVX-512 | 408 to 863 | 6.5 | 6.0 to 6.9 |
| Batches of 2 | 325 to 463 | 8.3 | 8.0 to 8.9 |
| Batches of 4 | 206 to 331 | 12.9 | 12.5 to 13.5 |
| Batches of 8 | 144 to 215 | 18.4 | 17.8 to 19.4 |
| Batches of 16 | 122 to 154 | 22.7 | 21.1 to 24.4 |
| Batches of 32 | 110 to 149 | 24.4 | 23.2 to 25.7 |
| Batches of 64 | 98 to 124 | 29.7 | 27.7 to 33.8 |
| Batches of 128 | 84 to 132 | 32.9 | 28.8 to 35.4 |
| Batches of 512, 1% invalid | 155 to 285 | 17.1 | 14.9 to 20.4 |
| Portable, single | 1,689 to 2,714 | 1.6 | 1.5 to 1.6 |
| Portable, batches of 16 | 616 to 1,082 | 4.2 | 4.1 to 4.4 |

The flood case reached its goal of 14 times in three of the six runs, so it does not meet it reliably on a busy machine. Its first
round, about 5 times, starts with a failed combined equation and builds the tables.
