//! The Poseidon hash with the x^5 S-box, over any prime field.

mod matrix;
mod partial_rounds;

use std::sync::OnceLock;

use ark_crypto_primitives::sponge::poseidon::find_poseidon_ark_and_mds;
use ark_ff::PrimeField;

use crate::field::{self, Fr};
pub(crate) use matrix::Matrix;
use partial_rounds::PartialRounds;

const FULL_ROUND_COUNT: usize = 8;
const MAX_INPUT_COUNT: usize = 8;

/// A value that supports linear operations over `F`: a field element, or a linear combination of circuit variables.
pub trait Linear<F>: Clone {
    /// Returns the value that always equals `constant`.
    fn from_constant(constant: F) -> Self;
    /// Returns `self + constant`.
    fn add_constant(self, constant: F) -> Self;
    /// Returns the inner product of `coefficients` and `values`.
    fn combine(coefficients: &[F], values: &[Self]) -> Self;
}

impl<F: PoseidonField> Linear<F> for F {
    fn from_constant(constant: F) -> F {
        constant
    }

    fn add_constant(self, constant: F) -> F {
        self + constant
    }

    fn combine(coefficients: &[F], values: &[F]) -> F {
        F::compute_inner_product(coefficients, values)
    }
}

/// A field with one Poseidon instance for each number of inputs.
pub trait PoseidonField: PrimeField {
    /// Returns the instance of width `input_count + 1`.
    fn get_poseidon(input_count: usize) -> &'static Poseidon<Self>;

    /// Returns the sum of `left[i] * right[i]`, which is most of the work of a hash.
    fn compute_inner_product(left: &[Self], right: &[Self]) -> Self {
        left.iter().zip(right).map(|(a, b)| *a * b).sum()
    }

    /// Hashes `inputs` with the instance for their number.
    fn hash_elements(inputs: &[Self]) -> Self {
        Self::get_poseidon(inputs.len()).hash(inputs)
    }
}

impl PoseidonField for Fr {
    fn get_poseidon(input_count: usize) -> &'static Poseidon<Fr> {
        static INSTANCES: [OnceLock<Poseidon<Fr>>; MAX_INPUT_COUNT] = [const { OnceLock::new() }; MAX_INPUT_COUNT];
        // Round numbers for 128-bit security, including the Poseidon paper's margin.
        let partial_round_count = if input_count <= 4 { 56 } else { 57 };
        INSTANCES[input_count - 1].get_or_init(|| Poseidon::new(input_count + 1, partial_round_count))
    }

    fn compute_inner_product(left: &[Fr], right: &[Fr]) -> Fr {
        field::compute_inner_product(left, right)
    }
}

/// One Poseidon instance. The hash is element 0 of the permutation of `[0, inputs...]`.
pub struct Poseidon<F> {
    mds: Matrix<F>,
    initial_constants: Vec<Vec<F>>,
    partial_rounds: PartialRounds<F>,
    final_constants: Vec<Vec<F>>,
}

impl<F: PoseidonField> Poseidon<F> {
    /// Derives the round constants and the Cauchy matrix from the reference Grain LFSR.
    pub fn new(width: usize, partial_round_count: usize) -> Self {
        let (mut initial_constants, mds) = generate_parameters(width, partial_round_count);
        let final_constants = initial_constants.split_off(FULL_ROUND_COUNT / 2 + partial_round_count);
        let partial_rounds = PartialRounds::new(&mds, &initial_constants.split_off(FULL_ROUND_COUNT / 2));
        Self { mds, initial_constants, partial_rounds, final_constants }
    }

    /// Hashes `width - 1` field elements.
    pub fn hash(&self, inputs: &[F]) -> F {
        self.hash_with(inputs, |value| value.square().square() * value)
    }

    /// Hashes `width - 1` values, calling `apply_sbox` for each fifth power that depends on them.
    pub fn hash_with<V: Linear<F>>(&self, inputs: &[V], mut apply_sbox: impl FnMut(V) -> V) -> V {
        let (first_constants, initial_constants) = self.initial_constants.split_first().expect("full rounds exist");
        assert_eq!(inputs.len() + 1, first_constants.len(), "input count does not match the Poseidon width");

        // The capacity element starts at zero, so its first S-box output is a constant and needs no constraint.
        let mut state = vec![V::from_constant(first_constants[0].pow([5]))];
        state.extend(apply_sbox_layer(inputs.to_vec(), &first_constants[1..], &mut apply_sbox));
        for constants in initial_constants {
            state = apply_sbox_layer(self.mds.apply(&state), constants, &mut apply_sbox);
        }
        state = self.partial_rounds.apply(self.mds.apply(&state), &mut apply_sbox);
        state = apply_sbox_layer(state, &self.final_constants[0], &mut apply_sbox);
        for constants in &self.final_constants[1..] {
            state = apply_sbox_layer(self.mds.apply(&state), constants, &mut apply_sbox);
        }
        V::combine(&self.mds.rows[0], &state)
    }
}

/// Returns the constants of every round and the MDS matrix.
pub(crate) fn generate_parameters<F: PrimeField>(width: usize, partial_round_count: usize) -> (Vec<Vec<F>>, Matrix<F>) {
    let (constants, rows) = find_poseidon_ark_and_mds(
        F::MODULUS_BIT_SIZE.into(),
        width - 1,
        FULL_ROUND_COUNT as u64,
        partial_round_count as u64,
        0,
    );
    (constants, Matrix { rows })
}

fn apply_sbox_layer<F: Copy, V: Linear<F>>(
    state: Vec<V>,
    constants: &[F],
    apply_sbox: &mut impl FnMut(V) -> V,
) -> Vec<V> {
    state.into_iter().zip(constants).map(|(value, constant)| apply_sbox(value.add_constant(*constant))).collect()
}
