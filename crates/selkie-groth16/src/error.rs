//! Errors of decoding and verification.

use std::fmt;

use crate::{MAX_PUBLIC_INPUTS, PROOF_BYTES};

/// Why an encoded point is not an element of its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PointError {
    /// A coordinate is not below the field modulus, or a flag bit is set.
    #[error("has a coordinate that is not below the field modulus")]
    NonCanonical,
    /// The coordinates do not satisfy the curve equation.
    #[error("is not on the curve")]
    NotOnCurve,
    /// The point is on the curve, but its order is not the group's.
    #[error("is not in the prime-order subgroup")]
    NotInSubgroup,
    /// The point is the identity, which no honest prover or setup produces in this position.
    #[error("is the point at infinity")]
    Infinity,
}

/// One of the three points of a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProofPoint {
    /// The first point, in G1.
    A,
    /// The second point, in G2.
    B,
    /// The third point, in G1.
    C,
}

impl fmt::Display for ProofPoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

/// Why a proof is rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    /// The number of public inputs is not the key's.
    #[error("the verifying key takes {expected} public inputs, but {actual} were given")]
    InputCount {
        /// The key's number of public inputs.
        expected: usize,
        /// The number given.
        actual: usize,
    },
    /// A public input is not below the scalar field modulus.
    #[error("public input {index} is not below the scalar field modulus")]
    NonCanonicalInput {
        /// Zero-based index of the input.
        index: usize,
    },
    /// A point of the proof is not a valid group element.
    #[error("proof point {point} {reason}")]
    InvalidPoint {
        /// The rejected point.
        point: ProofPoint,
        /// The check that it failed.
        reason: PointError,
    },
    /// The proof is well formed, but does not prove this statement under this key.
    #[error("the pairing equation does not hold for this key and these public inputs")]
    PairingMismatch,
}

/// An encoded proof has the wrong length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a proof has {PROOF_BYTES} bytes, but {0} were given")]
pub struct ProofLengthError(pub usize);

/// Why a verifying key is rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// The encoding starts with an unknown version byte.
    #[error("verifying key format version {0} is not supported")]
    UnsupportedVersion(u8),
    /// The encoding is truncated or has trailing bytes.
    #[error("{0} bytes is not the length of a verifying key")]
    Length(usize),
    /// The key has no input base, or too many.
    #[error("a verifying key has 1 to {max} input bases (IC), but this one has {0}", max = MAX_PUBLIC_INPUTS + 1)]
    InputBaseCount(usize),
    /// Two points have a relation that a setup with secret contributions never gives them.
    #[error("verifying key point {name} equals {other_name} or its negation, so anyone may be able to forge proofs")]
    Degenerate {
        /// `alpha`, `beta`, `delta` or `IC[index]`.
        name: String,
        /// Another point of the key, or a public one.
        other_name: String,
    },
    /// A point of the key is not a valid group element.
    #[error("verifying key point {name} {reason}")]
    InvalidPoint {
        /// `alpha`, `beta`, `gamma`, `delta` or `IC[index]`.
        name: String,
        /// The check that it failed.
        reason: PointError,
    },
}
