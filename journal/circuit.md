# The circuit and the tree

## Problem

Proving time follows the number of S-boxes, the number of G2 bases, and the evaluation domain, which is a power of two.
The circuit needs 2^24 leaves, and phones need an aligned subtree of at least 1,024 leaves. It cannot change after a
ceremony, so its shape was settled first, by counting.

## Arity

A Poseidon hash of `k` inputs has `8 * (k + 1) - 1` S-boxes in its full rounds and 56 or 57 in its partial rounds, at
three constraints each. The rest of the circuit is 727 constraints, and snarkjs adds 7 rows.

| Levels | Constraints (counted; only the last was built) | Domain | Smallest bucket of 1,024 or more |
|---|---|---|---|
| 24 of arity 2 | 6,463 | 8,192 | 1,024 |
| 12 of arity 4 | 4,195 | 8,192 | 1,024 |
| 6 of arity 16 | 4,279 | 8,192 | 4,096 |
| 8 of arity 8 | 3,863 | 4,096 | 4,096 |
| 8, 8, 4, 4, 8, 8, 8, 8, 4 | 3,946 | 4,096 | 1,024 |

The starting guess was arity 4. It misses the 4,096-row domain by 106 rows, which doubles the quotient's multiplication,
and that is most of a cached proof. Arity 8 throughout is smallest, but a phone would fetch 128 KB for its bucket. The
mixed tree pays 83 constraints for a 32 KB bucket.

The risk of width 9 is that the BLS12-381 vectors stop at width 5. So a test compares it with arkworks' plain permutation,
and another checks each matrix for infinitely long subspace trails, since the constant generator in arkworks does not.

## No path selectors

Selector bits need a multiplexer and Boolean constraints, without which any node can be forged. Here
the prover supplies all `k` children, and the product of `node - child` is zero: `k - 1` constraints and no selector to
get wrong.

## The S-box chain

Each distinct left factor is a G1 base and each distinct right factor a G2 base, which costs about three times as much.
`x^2, x^4, x^5` has three distinct factors on one side and two on the other. `x^2 = x * x`, `x^3 = x^2 * x`,
`x^5 = x^2 * x^3` has two on each. Multiplying by `x` four times has one right factor, but four constraints, and would
double the domain.

## One definition, two backends

The circuit is generic over a wire type. With field elements it yields the assignment and both factors of each row; with
linear combinations it yields the matrices. So the proving key holds no matrix (they have 106,864 non-zero entries), and
the witness generator cannot drift from the constraints.

Poseidon's partial rounds are written as a linear recurrence in the controller canonical basis. That needs as many
multiplications as the usual sparse matrices, but only two constant vectors, and both products are inner products, which
the lazy reduction in [the prover's journal](prover.md) speeds up.

## Tree storage

Relays need upper paths at many recent checkpoints. Flat arrays would copy 75 KB for each checkpoint at 2 million members
and five times that at 10 million; undo records would need a second code path. One persistent tree of reference-counted
branches serves the registry, relays and phones, at 512 MB for 10 million leaves against 375 MB of bare nodes. Only this
one was built.

Rehashing 10 million leaves took 110 s of CPU time on a loaded machine, too long for a replica's restart on one core. So
snapshots carry the inner nodes and a checksum.

## snarkjs

arkworks derives the scalar field's roots of unity from 7 and snarkjs from 5, which orders the rows differently. The crate
defines the field with 5, so that generated and imported keys share one prover. The `.zkey` reader is ours: the existing
crate returns arkworks curve types, which nothing else here uses, and the `.r1cs` writer needs the same container.

CPU time of snarkjs 0.7.6 at power 12: phase 1 contribution 31 s, `prepare phase2` 348 s, `groth16 setup` 118 s, phase 2
contribution 10 s, `zkey verify` 127 s. That is why the ceremony test is ignored by default and keeps phase 1's result.

## Tree figures at `6a3a3ed`

`cargo run --release -p selkie-rln --example load_tree -- LEAF_COUNT`, three runs on 32 virtual cores of an AMD EPYC
(Zen 3). Memory is the peak of one run under `/usr/bin/time`.

| Leaves | Bulk load, all cores | 100 random changes, one core | Memory |
|---|---|---|---|
| 2 million | 0.9 to 1.0 s | 18 to 19 ms | 110 MB |
| 10 million | 4.5 to 5.2 s | 24 to 34 ms | 512 MB |
