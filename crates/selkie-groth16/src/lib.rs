//! Groth16 verification on BLS12-381, for any verifying key.
//!
//! A [`Verifier`] takes proofs as they arrive from the network and makes every check: coordinates and public inputs
//! are canonical, points are on the curve and in the prime-order subgroup, and the pairing equation holds.

mod bases;
mod encoding;
mod error;
mod failure_rate;
#[cfg(target_arch = "x86_64")]
mod ifma;
mod key;
mod portable;
mod proof;
pub mod snarkjs;
mod statement;
#[cfg(test)]
mod tests;
mod verifier;

pub use encoding::{G1_BYTES, G1Bytes, G2_BYTES, G2Bytes, PublicInput};
pub use error::{KeyError, PointError, ProofLengthError, ProofPoint, VerifyError};
pub use key::{MAX_PUBLIC_INPUTS, VerifyingKey};
pub use proof::{PROOF_BYTES, Proof};
pub use statement::Statement;
pub use verifier::Verifier;
