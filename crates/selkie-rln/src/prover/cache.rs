//! The points of a proof are linear in its scalars, so each proof can be computed as a difference from the last.

use std::fmt;

use blstrs::{G1Projective, G2Affine, G2Projective};
use group::Group;
use zeroize::Zeroizing;

use crate::ProvingKey;
use crate::circuit::{PUBLIC_VARIABLE_COUNT, VARIABLE_COUNT};
use crate::curve::CurveGroup;
use crate::field::Fr;

/// What one proof leaves for the next (260 KB). Keep one for each identity.
///
/// A proof pays only for the variables that differ from the previous proof's: under the same root none of the Merkle
/// path, and under a new root only the levels that changed. Any cache gives a correct proof for any witness and key.
/// It holds the identity secret, and is zeroized on drop.
#[derive(Clone, Default)]
pub struct ProofCache(Option<PreviousProof>);

/// The three points of a proof, without blinding.
#[derive(Clone, Copy)]
pub(super) struct Points {
    pub a: G1Projective,
    pub b: G2Projective,
    pub c: G1Projective,
}

#[derive(Clone)]
struct PreviousProof {
    /// Identifies the key: every setup and every contribution draws a new delta.
    delta: G2Affine,
    scalars: Zeroizing<Vec<Fr>>,
    points: Points,
}

impl ProofCache {
    /// Returns the points of `scalars`, which are the assignment and then the quotient, and remembers both.
    pub(super) fn update(&mut self, key: &ProvingKey, scalars: Zeroizing<Vec<Fr>>) -> Points {
        let mut differences = scalars.clone();
        let mut points = Points { a: key.alpha.into(), b: key.beta.into(), c: G1Projective::identity() };
        if let Some(previous) = self.0.take().filter(|previous| previous.delta == key.delta) {
            differences.iter_mut().zip(previous.scalars.iter()).for_each(|(new, old)| *new -= old);
            points = previous.points;
        }
        points.a += G1Projective::multiply_sum(&key.a_bases, &differences[..VARIABLE_COUNT]);
        points.b += G2Projective::multiply_sum(&key.b_bases, &differences[..VARIABLE_COUNT]);
        points.c += G1Projective::multiply_sum(&key.c_bases, &differences[PUBLIC_VARIABLE_COUNT..]);
        self.0 = Some(PreviousProof { delta: key.delta, scalars, points });
        points
    }
}

impl fmt::Debug for ProofCache {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ProofCache(<redacted>)")
    }
}
