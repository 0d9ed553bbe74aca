//! The wire format of a proof.

use std::fmt;

use crate::{G1_BYTES, G1Bytes, G2_BYTES, G2Bytes, ProofLengthError};

/// Length of an encoded proof.
pub const PROOF_BYTES: usize = 2 * G1_BYTES + G2_BYTES;

/// An unverified proof: the points `A | B | C`, uncompressed, which saves the verifier three square roots.
///
/// Anyone can re-randomize a proof, so its bytes do not identify a statement.
#[derive(Clone, PartialEq, Eq)]
pub struct Proof([u8; PROOF_BYTES]);

impl Proof {
    /// Checks the length only; [`Verifier`](crate::Verifier) checks the points.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ProofLengthError> {
        bytes.try_into().map(Self).map_err(|_| ProofLengthError(bytes.len()))
    }

    /// Concatenates the three encoded points.
    pub fn from_points(a: &G1Bytes, b: &G2Bytes, c: &G1Bytes) -> Self {
        let mut bytes = [0; PROOF_BYTES];
        bytes[..G1_BYTES].copy_from_slice(a);
        bytes[G1_BYTES..G1_BYTES + G2_BYTES].copy_from_slice(b);
        bytes[G1_BYTES + G2_BYTES..].copy_from_slice(c);
        Self(bytes)
    }

    /// The wire format.
    pub fn as_bytes(&self) -> &[u8; PROOF_BYTES] {
        &self.0
    }

    /// The encoded points A, B and C.
    pub fn to_points(&self) -> (&G1Bytes, &G2Bytes, &G1Bytes) {
        let split = || {
            let (a, rest) = self.0.split_first_chunk()?;
            Some((a, rest.first_chunk()?, rest.last_chunk()?))
        };
        split().expect("PROOF_BYTES is the length of the three points")
    }
}

impl fmt::Debug for Proof {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("Proof").finish_non_exhaustive()
    }
}
