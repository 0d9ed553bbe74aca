//! Multiplications against blst's, one point at a time.

use ark_ff::{AdditiveGroup, Field, PrimeField};
use blstrs::{G1Projective, G2Projective};
use rand::seq::IndexedRandom;

use super::msm::LAMBDA;
use super::{CurveGroup, FixedBaseTable};
use crate::field::{Fr, convert_to_blst, sample_scalar};
use crate::tests::create_rng;

fn list_edge_scalars() -> Vec<Fr> {
    let lambda = Fr::from(LAMBDA);
    let values = [Fr::ZERO, lambda, lambda.double(), lambda.square(), Fr::from(1u128 << 127), Fr::from(u128::MAX)];
    values.into_iter().flat_map(|value| [value - Fr::ONE, value, value + Fr::ONE, -value]).collect()
}

/// Checks the sum over pairs of a base's discrete logarithm and a scalar.
fn check_sum<G: CurveGroup>(table: &FixedBaseTable<G>, terms: impl Iterator<Item = (Fr, Fr)>) {
    let (logarithms, scalars): (Vec<_>, Vec<_>) = terms.unzip();
    let bases: Vec<_> = logarithms.iter().map(|&logarithm| table.multiply(logarithm).to_affine()).collect();
    let expected: Fr = logarithms.iter().zip(&scalars).map(|(logarithm, scalar)| logarithm * scalar).sum();
    assert_eq!(G::multiply_sum(&bases, &scalars), G::generator() * convert_to_blst(expected));
}

fn check_group<G: CurveGroup>() {
    let (rng, edge_scalars) = (&mut create_rng(1), list_edge_scalars());
    let table = FixedBaseTable::new(G::generator(), Fr::MODULUS_BIT_SIZE, 6);
    for &scalar in &edge_scalars {
        check_sum(&table, [(sample_scalar(rng), scalar)].into_iter());
    }
    for term_count in [0, 1, 2, 3, 17, 100, 700] {
        check_sum(&table, (0..term_count).map(|_| (sample_scalar(rng), sample_scalar(rng))));
        // Few distinct values make equal points, opposite points and the identity meet in buckets.
        let logarithms = [Fr::ZERO, Fr::ONE, -Fr::ONE, Fr::from(2), Fr::from(-2), Fr::from(LAMBDA)];
        for scalars in [&edge_scalars[..], &[sample_scalar(rng)]] {
            check_sum(
                &table,
                (0..term_count).map(|_| (*logarithms.choose(rng).unwrap(), *scalars.choose(rng).unwrap())),
            );
        }
    }
}

#[test]
fn g1_sums_are_right_for_random_and_colliding_terms() {
    check_group::<G1Projective>();
}

#[test]
fn g2_sums_are_right_for_random_and_colliding_terms() {
    check_group::<G2Projective>();
}
