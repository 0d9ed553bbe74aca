//! The reduction from R1CS to a quadratic arithmetic program, as snarkjs defines it.
//!
//! After the circuit's constraints comes one row `variable * 0 = 0` for each public variable. The quotient is not
//! divided out: `a * b - c` vanishes on the domain, so its values on the odd powers of a root of unity of twice the
//! order determine it, and the key holds the Lagrange bases of those points.

use std::sync::LazyLock;

use ark_ff::{AdditiveGroup, FftField};
use ark_poly::{EvaluationDomain, Radix2EvaluationDomain};
use zeroize::Zeroizing;

use crate::circuit::{Evaluation, LinearCombination, PUBLIC_VARIABLE_COUNT, R1cs};
use crate::field::Fr;

/// The number of rows of the program. Part of the key format.
pub const DOMAIN_SIZE: usize = 4096;

static DOMAIN: LazyLock<Radix2EvaluationDomain<Fr>> = LazyLock::new(|| create_domain(DOMAIN_SIZE));
static ODD_COSET: LazyLock<Radix2EvaluationDomain<Fr>> = LazyLock::new(|| {
    let offset = Fr::get_root_of_unity(2 * DOMAIN_SIZE as u64);
    offset.and_then(|offset| DOMAIN.get_coset(offset)).expect("the field has a root of unity of order 2^32")
});

fn create_domain(size: usize) -> Radix2EvaluationDomain<Fr> {
    Radix2EvaluationDomain::new(size).expect("the field has a root of unity of order 2^32")
}

/// Returns the program's rows, without the zero rows that pad it to [`DOMAIN_SIZE`].
pub fn build_rows() -> Vec<[LinearCombination; 3]> {
    let mut rows = R1cs::build().constraints;
    let create_row = |index| [LinearCombination::from_variable(index), Default::default(), Default::default()];
    rows.extend((0..PUBLIC_VARIABLE_COUNT).map(create_row));
    rows
}

/// Returns the Lagrange polynomial of each row, evaluated at `point`.
pub fn evaluate_row_bases(point: Fr) -> Vec<Fr> {
    DOMAIN.evaluate_all_lagrange_coefficients(point)
}

/// Returns the polynomial that each scalar of [`compute_quotient`] multiplies, evaluated at `point`.
pub fn evaluate_quotient_bases(point: Fr) -> Vec<Fr> {
    create_domain(2 * DOMAIN_SIZE).evaluate_all_lagrange_coefficients(point).into_iter().skip(1).step_by(2).collect()
}

/// Returns `a * b - c` on the odd coset, for an evaluation that satisfies the circuit.
pub fn compute_quotient(evaluation: &Evaluation) -> Zeroizing<Vec<Fr>> {
    let mut a =
        pad_rows(evaluation.left_factors.iter().chain(&evaluation.assignment[..PUBLIC_VARIABLE_COUNT]).copied());
    let mut b = pad_rows(evaluation.right_factors.iter().copied());
    let mut c = pad_rows(a.iter().zip(b.iter()).map(|(a, b)| a * b));
    for values in [&mut a, &mut b, &mut c] {
        DOMAIN.ifft_in_place(values);
        ODD_COSET.fft_in_place(values);
    }
    pad_rows(a.iter().zip(b.iter()).zip(c.iter()).map(|((a, b), c)| a * b - c))
}

fn pad_rows(values: impl Iterator<Item = Fr>) -> Zeroizing<Vec<Fr>> {
    Zeroizing::new(values.chain(std::iter::repeat(Fr::ZERO)).take(DOMAIN_SIZE).collect())
}
