//! What the equation `e(-A, B) e(α, β) e(inputs, γ) e(C, δ) = 1` needs of a key. [`separate`](super::separate) and
//! [`combined`](super::combined) evaluate it.

use std::sync::OnceLock;

use blstrs::Scalar;
use ff::{Field, PrimeField};

use super::convert_radix;
use super::input_lines::InputLines;
use super::key_functions::KeyPoint;
use super::miller::{KeyLoop, SQUARING_COUNT};
use super::packed::PackedFp12;
use crate::VerifyingKey;
use crate::bases::KeyTables;

pub struct PreparedKey {
    /// In the Montgomery radix of [`fp`](super::fp), not blst's.
    pub tables: KeyTables,
    pub key_loop: KeyLoop,
    /// The start value that a Miller loop squares into the factor of alpha and beta.
    pub alpha_beta_root: Box<PackedFp12>,
    /// For each input base. Only separate equations in lanes need them, and only for inputs that differ within it.
    input_lines: Vec<OnceLock<InputLines>>,
}

impl PreparedKey {
    #[target_feature(enable = "avx512ifma")]
    pub fn new(key: &VerifyingKey, mut tables: KeyTables) -> Self {
        for point in tables.list_points_mut() {
            [&mut point.x, &mut point.y].into_iter().for_each(convert_radix);
        }
        let key_loop = KeyLoop::new(key);
        let alpha_beta_root =
            Box::new(key_loop.run_terms(KeyPoint::Beta, tables.alpha.list_terms(&compute_root_factor())));
        let input_lines = tables.inputs.iter().map(|_| OnceLock::new()).collect();
        Self { tables, key_loop, alpha_beta_root, input_lines }
    }

    /// The start value that a Miller loop squares into the factors of alpha and of the inputs with `coefficients`.
    #[target_feature(enable = "avx512ifma")]
    pub fn compute_start_value(&self, coefficients: impl Iterator<Item = Scalar>) -> PackedFp12 {
        let root_factor = compute_root_factor();
        let coefficients: Vec<_> = coefficients.map(|coefficient| coefficient * root_factor).collect();
        self.key_loop.run_terms(KeyPoint::Gamma, self.tables.list_input_terms(&coefficients)).mul(&self.alpha_beta_root)
    }

    /// Builds the table at the first call.
    #[target_feature(enable = "avx512ifma")]
    pub fn get_input_lines(&self, index: usize) -> &InputLines {
        let run_loop = |factor| self.key_loop.run_terms(KeyPoint::Gamma, self.tables.inputs[index].list_terms(&factor));
        self.input_lines[index].get_or_init(|| InputLines::new(run_loop))
    }
}

/// The factor of a point in G1 that cancels the squarings of a start value.
fn compute_root_factor() -> Scalar {
    Scalar::TWO_INV.pow_vartime([u64::from(SQUARING_COUNT)])
}
