//! The part of a proof that is linear in the assignment, updated by difference from one proof to the next.

use std::fmt;

use ark_ff::AdditiveGroup;
use blstrs::{G1Projective, G2Affine, G2Projective};
use zeroize::Zeroizing;

use crate::ProvingKey;
use crate::circuit::{PUBLIC_VARIABLE_COUNT, VARIABLE_COUNT};
use crate::curve::CurveGroup;
use crate::field::Fr;

/// What one proof leaves for the next (130 KB). Keep one for each identity.
///
/// A proof pays only for the variables that differ from the previous proof's: under the same root none of the Merkle
/// path, and under a new root only the levels that changed. Any cache gives a correct proof for any witness and key.
/// It holds the identity secret, and is zeroized on drop.
#[derive(Clone, Default)]
pub struct ProofCache(Option<LinearTerms>);

/// The three points of a proof, without blinding.
#[derive(Clone, Copy)]
pub(super) struct Points {
    pub a: G1Projective,
    pub b: G2Projective,
    pub c: G1Projective,
}

#[derive(Clone)]
struct LinearTerms {
    /// Identifies the key: every setup and every contribution draws a new delta.
    delta: G2Affine,
    assignment: Zeroizing<Vec<Fr>>,
    points: Points,
}

impl ProofCache {
    /// Returns the points of `assignment` under `key`, without the quotient's term of C, and remembers them.
    pub(super) fn update(&mut self, key: &ProvingKey, assignment: &[Fr]) -> Points {
        let mut terms = self.0.take().filter(|terms| terms.delta == key.delta).unwrap_or_else(|| LinearTerms {
            delta: key.delta,
            assignment: vec![Fr::ZERO; VARIABLE_COUNT].into(),
            points: Points { a: key.alpha.into(), b: key.beta.into(), c: group::Group::identity() },
        });
        let differences = assignment.iter().zip(terms.assignment.iter()).map(|(new, old)| new - old);
        let differences = Zeroizing::new(differences.collect::<Vec<_>>());
        terms.points.a += G1Projective::multiply_sum(&key.a_bases, &differences);
        terms.points.b += G2Projective::multiply_sum(&key.b_bases, &differences);
        terms.points.c += G1Projective::multiply_sum(&key.c_bases, &differences[PUBLIC_VARIABLE_COUNT..]);
        terms.assignment.copy_from_slice(assignment);
        self.0.insert(terms).points
    }
}

impl fmt::Debug for ProofCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ProofCache(<redacted>)")
    }
}
