//! A member's secret, the values derived from it, and its recovery from two shares.

use std::fmt;

use rand::CryptoRng;
use zeroize::ZeroizeOnDrop;

use crate::field::{self, Fr, SCALAR_BYTES};
use crate::formulas;
use crate::values::{
    Commitment, DecodeError, ExternalNullifier, Nullifier, Share, ShareValue, Signal, validate_scalar,
};

/// A member's RLN secret. It is zeroized on drop and redacted in `Debug`.
///
/// Every scalar is a valid secret, zero included: a member who chose a weak one must still be slashable.
#[derive(Clone, ZeroizeOnDrop)]
pub struct IdentitySecret([u8; SCALAR_BYTES]);

impl IdentitySecret {
    /// Draws a new secret.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(field::encode_scalar(field::sample_scalar(rng)))
    }

    /// Decodes 32 little-endian bytes, which must be below the scalar field modulus.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        validate_scalar("identity secret", bytes, true).map(Self)
    }

    /// Returns the encoded secret. Copies that the caller makes are not zeroized.
    pub fn expose_bytes(&self) -> &[u8; SCALAR_BYTES] {
        &self.0
    }

    /// Returns the member's leaf in the membership tree.
    pub fn compute_commitment(&self) -> Commitment {
        Commitment::from_scalar(formulas::compute_commitment(self.expose_scalar()))
    }

    /// Returns the nullifier of slot `message_id` under `external_nullifier`.
    pub fn compute_nullifier(&self, external_nullifier: &ExternalNullifier, message_id: u16) -> Nullifier {
        Nullifier::from_scalar(formulas::compute_nullifier(self.compute_slope(external_nullifier, message_id)))
    }

    /// Returns the nullifier of slot `message_id` and the share value for signal `x`.
    ///
    /// Disclosing the values of two different signals for one slot discloses the secret.
    pub fn compute_share(
        &self,
        external_nullifier: &ExternalNullifier,
        message_id: u16,
        x: Signal,
    ) -> (Nullifier, ShareValue) {
        let slope = self.compute_slope(external_nullifier, message_id);
        let y = formulas::compute_share_value(self.expose_scalar(), slope, x.into());
        (Nullifier::from_scalar(formulas::compute_nullifier(slope)), ShareValue::from_scalar(y))
    }

    pub(crate) fn expose_scalar(&self) -> Fr {
        field::decode_scalar(&self.0).expect("a secret is canonical by construction")
    }

    pub(crate) fn compute_slope(&self, external_nullifier: &ExternalNullifier, message_id: u16) -> Fr {
        formulas::compute_slope(self.expose_scalar(), (*external_nullifier).into(), message_id.into())
    }
}

impl PartialEq for IdentitySecret {
    fn eq(&self, other: &Self) -> bool {
        subtle::ConstantTimeEq::ct_eq(&self.0[..], &other.0[..]).into()
    }
}

impl Eq for IdentitySecret {}

impl fmt::Debug for IdentitySecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("IdentitySecret(<redacted>)")
    }
}

/// Why two shares do not determine a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryError {
    /// The shares are one point, or lie on no line.
    #[error("both shares have the same signal x")]
    EqualSignals,
}

/// Recovers the secret behind two shares of one nullifier.
///
/// Any two shares with different signals give some value. It is evidence only if its commitment is registered.
pub fn recover_secret(first: Share, second: Share) -> Result<IdentitySecret, RecoveryError> {
    let [first, second] = [first, second].map(|share| (Fr::from(share.x), Fr::from(share.y)));
    let secret = formulas::interpolate_secret(first, second).ok_or(RecoveryError::EqualSignals)?;
    Ok(IdentitySecret(field::encode_scalar(secret)))
}

impl Nullifier {
    /// Whether the slope of the line through the two shares hashes to this nullifier, which shows that both are genuine.
    pub fn has_shares(&self, first: Share, second: Share) -> bool {
        let run = ark_ff::Field::inverse(&(Fr::from(first.x) - Fr::from(second.x)));
        run.is_some_and(|run| {
            *self == Self::from_scalar(formulas::compute_nullifier((Fr::from(first.y) - Fr::from(second.y)) * run))
        })
    }
}
