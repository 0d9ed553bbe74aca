//! A statement before and after the checks that need no group operation.

use blstrs::{G1Affine, G2Affine, Scalar};

use crate::encoding::{decode_curve_point, decode_twist_point};
use crate::{PointError, Proof, ProofPoint, PublicInput, VerifyError};

/// The outcome of verifying one statement.
pub(crate) type Verdict = Result<(), VerifyError>;

/// A proof with the public inputs that it claims to satisfy.
#[derive(Clone, Copy)]
pub struct Statement<'a> {
    /// The proof, as received.
    pub proof: &'a Proof,
    /// The public inputs, in the key's order.
    pub public_inputs: &'a [PublicInput],
}

/// Canonical inputs, and finite points on their curves. The subgroup checks are left to the backend.
#[derive(Clone)]
pub(crate) struct Candidate {
    pub a: G1Affine,
    pub b: G2Affine,
    pub c: G1Affine,
    /// The coefficients of the key's input bases: one, then the public inputs.
    pub coefficients: Vec<Scalar>,
}

impl Statement<'_> {
    pub(crate) fn decode(&self, input_count: usize) -> Result<Candidate, VerifyError> {
        if self.public_inputs.len() != input_count {
            return Err(VerifyError::InputCount { expected: input_count, actual: self.public_inputs.len() });
        }
        let mut coefficients = Vec::with_capacity(input_count + 1);
        coefficients.push(Scalar::from(1));
        for (index, input) in self.public_inputs.iter().enumerate() {
            let input = Scalar::from_bytes_le(input).into_option();
            coefficients.push(input.ok_or(VerifyError::NonCanonicalInput { index })?);
        }
        let name_error = |point| move |reason| VerifyError::InvalidPoint { point, reason };
        let (a, b, c) = self.proof.to_points();
        Ok(Candidate {
            a: decode_curve_point(a).map_err(name_error(ProofPoint::A))?,
            b: decode_twist_point(b).map_err(name_error(ProofPoint::B))?,
            c: decode_curve_point(c).map_err(name_error(ProofPoint::C))?,
            coefficients,
        })
    }
}

/// Turns the result of the subgroup check of `point` into a verdict. Every backend checks A, then C, then B.
pub(crate) fn require_subgroup(point: ProofPoint, is_in_subgroup: impl Into<bool>) -> Verdict {
    is_in_subgroup.into().then_some(()).ok_or(VerifyError::InvalidPoint { point, reason: PointError::NotInSubgroup })
}

/// Turns the result of the pairing equation into a verdict.
pub(crate) fn require_equation(is_satisfied: bool) -> Verdict {
    is_satisfied.then_some(()).ok_or(VerifyError::PairingMismatch)
}

/// The weighted sum of the candidates' coefficients. Its first element is the sum of the weights.
pub(crate) fn combine_coefficients(candidates: &[Candidate], weights: impl Iterator<Item = Scalar>) -> Vec<Scalar> {
    let mut sums = vec![Scalar::from(0); candidates[0].coefficients.len()];
    for (candidate, weight) in candidates.iter().zip(weights) {
        sums.iter_mut().zip(&candidate.coefficients).for_each(|(sum, coefficient)| *sum += weight * coefficient);
    }
    sums
}
