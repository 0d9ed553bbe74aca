//! Poseidon on BLS12-381.

use ark_crypto_primitives::sponge::poseidon::{PoseidonConfig, PoseidonSponge};
use ark_crypto_primitives::sponge::{CryptographicSponge, FieldBasedCryptographicSponge};
use ark_ff::{AdditiveGroup, Field, PrimeField};
use serde_json::Value;

use super::{create_rng, get_cases, parse_decimal, parse_decimals};
use crate::field::{Fr, sample_scalar};
use crate::poseidon::{Matrix, Poseidon, PoseidonField, generate_parameters};

/// Width and number of partial rounds of each instance that the circuit uses.
const INSTANCES: [(usize, usize); 4] = [(2, 56), (4, 56), (5, 56), (9, 57)];

#[test]
fn hashes_match_the_bls12_381_vectors() {
    let file = include_str!("../../../selkie-groth16/tests/vectors/groth16-bls12-381.json");
    for case in get_cases(&serde_json::from_str::<Value>(file).unwrap()["poseidon"]) {
        let (inputs, expected): (Vec<Fr>, Fr) = (parse_decimals(&case["inputs"]), parse_decimal(&case["output"]));
        let partial_round_count = parse_decimal(&case["partial_rounds"]);
        assert_eq!(Poseidon::new(inputs.len() + 1, partial_round_count).hash(&inputs), expected);
        assert_eq!(Fr::hash_elements(&inputs) == expected, partial_round_count == 56);
    }
}

#[test]
fn the_recurrence_matches_the_unoptimized_permutation_of_arkworks() {
    let rng = &mut create_rng(1);
    for (width, partial_round_count) in INSTANCES {
        let (constants, mds) = generate_parameters::<Fr>(width, partial_round_count);
        let config = PoseidonConfig::new(8, partial_round_count, 5, mds.rows, constants, width - 1, 1);
        let inputs: Vec<_> = (1..width).map(|_| sample_scalar(rng)).collect();
        let mut sponge = PoseidonSponge::new(&config);
        sponge.absorb(&inputs);
        sponge.squeeze_native_field_elements(1);
        assert_eq!(Fr::hash_elements(&inputs), sponge.state[0], "width {width}");
    }
}

#[test]
fn the_inner_product_matches_separate_multiplications() {
    let rng = &mut create_rng(2);
    let mut largest_limbs = Fr::MODULUS;
    largest_limbs.0[0] -= 1;
    let edge_values = [Fr::ZERO, Fr::ONE, -Fr::ONE, Fr::new_unchecked(largest_limbs), Fr::new_unchecked(1u64.into())];
    for length in 0..=40 {
        let mut vectors: Vec<_> = edge_values.map(|value| vec![value; length]).into();
        vectors.extend((0..8).map(|_| (0..length).map(|_| sample_scalar(rng)).collect()));
        for (left, right) in vectors.iter().flat_map(|left| vectors.iter().map(move |right| (left, right))) {
            let expected: Fr = left.iter().zip(right).map(|(a, b)| a * b).sum();
            assert_eq!(Fr::compute_inner_product(left, right), expected);
        }
    }
}

/// For each power of the matrix up to `4 * width`, no subspace avoids the partial rounds' S-box for ever
/// (observability), and no proper invariant subspace contains its output (controllability).
#[test]
fn no_matrix_has_an_infinitely_long_subspace_trail() {
    for (width, partial_round_count) in INSTANCES {
        let mds = generate_parameters::<Fr>(width, partial_round_count).1;
        let unit_vector: Vec<Fr> = (0..width).map(|index| Fr::from(index == 0)).collect();
        for matrix in [Matrix::from_columns(&mds.rows), mds] {
            let sequence = matrix.compute_krylov_sequence(unit_vector.clone(), 4 * width * width);
            for power in 1..=4 * width {
                let rows = sequence.iter().step_by(power).take(width).cloned().collect();
                assert!(Matrix { rows }.invert().is_some(), "width {width}, power {power}");
            }
        }
    }
}
