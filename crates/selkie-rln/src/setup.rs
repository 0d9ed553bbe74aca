//! Single-party key generation, for development and test networks.
//!
//! Whoever knows the [`SetupSecrets`] can prove any statement. A real network imports the result of a ceremony.

use ark_ff::{AdditiveGroup, Field, PrimeField};
use blstrs::{G1Projective, G2Projective};
use rand::CryptoRng;
use rayon::prelude::*;
use zeroize::{ZeroizeOnDrop, Zeroizing};

pub use crate::curve::{CurveGroup, FixedBaseTable};
pub use crate::field::{Fr, sample_scalar};

use crate::circuit::{PUBLIC_VARIABLE_COUNT, VARIABLE_COUNT};
use crate::{ProvingKey, VerifyingKey, qap};

const WINDOW_BIT_COUNT: u32 = 8;

/// Generates a key pair from secrets that are discarded before it returns.
pub fn generate_keys(rng: &mut impl CryptoRng) -> (ProvingKey, VerifyingKey) {
    SetupSecrets::generate(rng).derive_keys()
}

/// The secret scalars of a Groth16 setup. As in snarkjs, gamma is one.
#[derive(ZeroizeOnDrop)]
pub struct SetupSecrets {
    pub alpha: Fr,
    pub beta: Fr,
    pub delta: Fr,
    tau: Fr,
    /// Each variable's polynomial in the A, B and C matrix, evaluated at `tau`.
    columns: [Vec<Fr>; 3],
}

impl SetupSecrets {
    /// Draws the secrets and evaluates the circuit's polynomials.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let [alpha, beta, delta, tau] = std::array::from_fn(|_| sample_scalar(rng));
        let mut columns = std::array::from_fn(|_| vec![Fr::ZERO; VARIABLE_COUNT]);
        for (row, basis) in qap::build_rows().iter().zip(Zeroizing::new(qap::evaluate_row_bases(tau)).iter()) {
            for (column, combination) in columns.iter_mut().zip(row) {
                combination.0.iter().for_each(|(index, coefficient)| column[*index] += basis * coefficient);
            }
        }
        Self { alpha, beta, delta, tau, columns }
    }

    /// Returns the discrete logarithms of the verifying key's input bases, the constant term first.
    pub fn compute_input_scalars(&self) -> [Fr; PUBLIC_VARIABLE_COUNT] {
        std::array::from_fn(|index| self.combine_columns(index))
    }

    /// Computes the keys of these secrets, on all cores.
    pub fn derive_keys(&self) -> (ProvingKey, VerifyingKey) {
        let (g1, g2) = rayon::join(tabulate_generator::<G1Projective>, tabulate_generator::<G2Projective>);
        let delta_inverse = self.delta.inverse().expect("sampled scalars are not zero");
        let c_scalars = (PUBLIC_VARIABLE_COUNT..VARIABLE_COUNT).map(|index| self.combine_columns(index));
        let c_scalars = Zeroizing::new(c_scalars.chain(qap::evaluate_quotient_bases(self.tau)).collect::<Vec<_>>());
        let proving_key = ProvingKey {
            alpha: g1.multiply(self.alpha).into(),
            beta: g2.multiply(self.beta).into(),
            delta: g2.multiply(self.delta).into(),
            a_bases: multiply_all(&g1, &self.columns[0], Fr::ONE),
            b_bases: multiply_all(&g2, &self.columns[1], Fr::ONE),
            c_bases: multiply_all(&g1, &c_scalars, delta_inverse),
        };
        let input_bases = multiply_all(&g1, &self.compute_input_scalars(), Fr::ONE);
        let verifying_key = proving_key.build_verifying_key(g2.multiply(Fr::ONE).into(), &input_bases);
        (proving_key, verifying_key.expect("non-zero multiples of the generators are valid points"))
    }

    fn combine_columns(&self, index: usize) -> Fr {
        let [a, b, c] = &self.columns;
        self.beta * a[index] + self.alpha * b[index] + c[index]
    }
}

fn tabulate_generator<G: CurveGroup>() -> FixedBaseTable<G> {
    FixedBaseTable::new(G::generator(), Fr::MODULUS_BIT_SIZE, WINDOW_BIT_COUNT)
}

fn multiply_all<G: CurveGroup>(table: &FixedBaseTable<G>, scalars: &[Fr], factor: Fr) -> Vec<G::Affine> {
    G::normalize_points(&scalars.par_iter().map(|scalar| table.multiply(factor * scalar)).collect::<Vec<_>>())
}
