//! Proof that a member used one nullifier twice.

use bytes::Bytes;
use selkie_rln::{IdentitySecret, Share, ShareValue, Signal, recover_secret};

use crate::{Rejection, wire};

/// Two shares with different signals, and the secret that they yield. Whether that secret belongs to a member is for
/// the registry to say: only someone who knows it, or who has seen both shares, can produce it.
#[derive(Clone, Debug)]
pub struct Evidence {
    shares: [Share; 2],
    secret: IdentitySecret,
}

impl Evidence {
    /// Recovers the secret. Fails if the shares have the same signal.
    pub fn new(first: Share, second: Share) -> Result<Self, Rejection> {
        let secret = recover_secret(first, second).map_err(|error| Rejection::malformed(error.to_string()))?;
        Ok(Self { shares: [first, second], secret })
    }

    /// Validates wire evidence.
    pub fn from_wire(evidence: &wire::Evidence) -> Result<Self, Rejection> {
        let decode_share =
            |x, y| Ok::<_, Rejection>(Share { x: Signal::from_bytes(x)?, y: ShareValue::from_bytes(y)? });
        let first = decode_share(&evidence.first_x, &evidence.first_y)?;
        Self::new(first, decode_share(&evidence.second_x, &evidence.second_y)?)
    }

    /// Encodes the evidence.
    pub fn to_wire(&self) -> wire::Evidence {
        let [(first_x, first_y), (second_x, second_y)] = (self.shares)
            .map(|share| (Bytes::copy_from_slice(share.x.as_bytes()), Bytes::copy_from_slice(share.y.as_bytes())));
        wire::Evidence { first_x, first_y, second_x, second_y }
    }

    /// The offender's secret.
    pub fn secret(&self) -> &IdentitySecret {
        &self.secret
    }
}
