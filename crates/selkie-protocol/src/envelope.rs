//! Messages and their identities.

use std::cmp::Ordering;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use selkie_rln::{Nullifier, Signal};

use crate::hash::take_prefix;
use crate::push::Tokens;
use crate::{Epoch, Rejection, RejectionCode, hash_parts, to_array, wire};

/// The largest message that a member can send.
pub const MAX_PAYLOAD_BYTES: usize = 65_536;
/// Room in every size class for the client's framing, nonce and authentication tag.
pub const PAYLOAD_OVERHEAD_BYTES: usize = 64;
/// The plaintext capacity of each size class.
pub const SIZE_CLASSES: [usize; 5] = [256, 1024, 4096, 16_384, MAX_PAYLOAD_BYTES];

/// The ciphertext length, overhead included, of a message of `plaintext_bytes`.
pub fn get_size_class(plaintext_bytes: usize) -> Result<usize, Rejection> {
    let capacity = SIZE_CLASSES.into_iter().find(|&capacity| plaintext_bytes <= capacity).ok_or_else(|| {
        let detail = format!("payload has {plaintext_bytes} bytes, above max_payload_bytes {MAX_PAYLOAD_BYTES}");
        Rejection::new(RejectionCode::PayloadTooLarge, detail)
    })?;
    Ok(capacity + PAYLOAD_OVERHEAD_BYTES)
}

macro_rules! define_private_bytes {
    ($(#[$documentation:meta])* $type:ident, $name:literal, $length:literal, $integer:ty) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash)]
        pub struct $type([u8; $length]);

        /// The order of the bytes, without a call to `memcmp`.
        impl Ord for $type {
            fn cmp(&self, other: &Self) -> Ordering {
                <$integer>::from_be_bytes(self.0).cmp(&<$integer>::from_be_bytes(other.0))
            }
        }

        impl PartialOrd for $type {
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl $type {
            /// The encoded length.
            pub const BYTES: usize = $length;

            /// Decodes a wire field.
            pub fn from_bytes(bytes: &[u8]) -> Result<Self, Rejection> {
                to_array($name, bytes).map(Self)
            }

            /// Decodes a wire field that concatenates several values.
            pub fn decode_list(bytes: &[u8]) -> Result<Vec<Self>, Rejection> {
                Ok(crate::split_chunks($name, bytes)?.iter().copied().map(Self).collect())
            }

            /// Concatenates `values` into one wire field.
            pub fn encode_list(values: impl IntoIterator<Item = Self>) -> Bytes {
                values.into_iter().flat_map(|value| value.0).collect()
            }

            /// The encoding.
            pub fn as_bytes(&self) -> &[u8; $length] {
                &self.0
            }
        }

        impl From<[u8; $length]> for $type {
            fn from(bytes: [u8; $length]) -> Self {
                Self(bytes)
            }
        }

        impl fmt::Debug for $type {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(concat!(stringify!($type), "(redacted)"))
            }
        }
    };
}

define_private_bytes! {
    /// The address of a channel or an inbox for one epoch.
    Tag, "tag", 16, u128
}
define_private_bytes! {
    /// A hash of `(nullifier, x)`. It does not depend on the proof, which anyone can re-randomize.
    MessageId, "message id", 16, u128
}

/// What validators vote on: that `x` is the signal of `nullifier`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ballot {
    /// The epoch in the proof.
    pub epoch: Epoch,
    /// One of the sender's nullifiers for the epoch.
    pub nullifier: Nullifier,
    /// The hash of the envelope's tag, epoch, payload and tokens.
    pub x: Signal,
}

impl Ballot {
    /// Validates a required wire field.
    pub fn from_wire(ballot: Option<&wire::Ballot>) -> Result<Self, Rejection> {
        let ballot = crate::require_field("ballot", ballot)?;
        let nullifier = Nullifier::from_bytes(&ballot.nullifier)?;
        Ok(Self { epoch: Epoch(ballot.epoch), nullifier, x: Signal::from_bytes(&ballot.x)? })
    }

    /// Encodes the ballot.
    pub fn to_wire(&self) -> wire::Ballot {
        let nullifier = Bytes::copy_from_slice(self.nullifier.as_bytes());
        wire::Ballot { epoch: self.epoch.0, nullifier, x: Bytes::copy_from_slice(self.x.as_bytes()) }
    }

    /// The id of the message.
    pub fn compute_message_id(&self) -> MessageId {
        MessageId(take_prefix(&hash_parts("selkie message id v1", &[self.nullifier.as_bytes(), self.x.as_bytes()])))
    }
}

/// A well-formed message, whose signal and id were computed from its contents.
#[derive(Clone, PartialEq, Eq)]
pub struct Envelope {
    ballot: Ballot,
    id: MessageId,
    tag: Tag,
    payload: Bytes,
    token_hash: Option<TokenHash>,
    tokens: Tokens,
}

type TokenHash = [u8; 16];

fn derive_signal(epoch: Epoch, tag: &Tag, payload: &[u8], token_hash: Option<TokenHash>) -> Signal {
    let epoch = epoch.0.to_le_bytes();
    match token_hash {
        None => Signal::derive("selkie signal v1", &[tag.as_bytes(), &epoch, payload]),
        Some(hash) => Signal::derive("selkie signal with tokens v1", &[tag.as_bytes(), &epoch, payload, &hash]),
    }
}

impl Envelope {
    /// What a hedge adds for the payload: the time in which an entry store sends 8 copies at 2 Mbit/s. Without it, a slow
    /// link makes every hedge due, and each sends all the copies again.
    pub fn estimate_transfer_time(&self) -> Duration {
        Duration::from_micros(32 * self.count_bytes() as u64)
    }

    /// The bytes of the payload and the tokens.
    pub fn count_bytes(&self) -> usize {
        self.payload.len() + self.tokens.as_bytes().len()
    }

    /// Returns an envelope without tokens. Refuses a `payload` whose length is not a size class.
    pub fn new(epoch: Epoch, tag: Tag, payload: Bytes, nullifier: Nullifier) -> Result<Self, Rejection> {
        Self::with_tokens(epoch, tag, payload, Tokens::default(), nullifier)
    }

    /// Refuses a `payload` whose length is not a size class.
    pub fn with_tokens(
        epoch: Epoch,
        tag: Tag,
        payload: Bytes,
        tokens: Tokens,
        nullifier: Nullifier,
    ) -> Result<Self, Rejection> {
        Self::from_parts(epoch, tag, payload, tokens.compute_hash(), tokens, nullifier)
    }

    fn from_parts(
        epoch: Epoch,
        tag: Tag,
        payload: Bytes,
        token_hash: Option<TokenHash>,
        tokens: Tokens,
        nullifier: Nullifier,
    ) -> Result<Self, Rejection> {
        let size_class = get_size_class(payload.len().saturating_sub(PAYLOAD_OVERHEAD_BYTES))?;
        if payload.len() != size_class {
            return Err(Rejection::malformed(format!("payload has {} bytes, expected {size_class}", payload.len())));
        }
        let ballot = Ballot { epoch, nullifier, x: derive_signal(epoch, &tag, &payload, token_hash) };
        Ok(Self { ballot, id: ballot.compute_message_id(), tag, payload, token_hash, tokens })
    }

    /// The signal `x` of an envelope without tokens. It omits the root, so a retry on a newer root reveals the same share.
    pub fn compute_signal(epoch: Epoch, tag: &Tag, payload: &[u8]) -> Signal {
        derive_signal(epoch, tag, payload, None)
    }

    /// The signal `x` of an envelope with `tokens`. A retry needs the same tokens, or it reveals a second share.
    pub fn compute_signal_with_tokens(epoch: Epoch, tag: &Tag, payload: &[u8], tokens: &Tokens) -> Signal {
        derive_signal(epoch, tag, payload, tokens.compute_hash())
    }

    /// Validates a required wire field, whose tokens may have been removed.
    pub fn from_wire(envelope: Option<wire::Envelope>) -> Result<Self, Rejection> {
        let wire::Envelope { epoch, tag, payload, nullifier, token_hash, tokens } =
            crate::require_field("envelope", envelope)?;
        let token_hash = (!token_hash.is_empty()).then(|| to_array("token_hash", &token_hash)).transpose()?;
        let tokens = Tokens::from_bytes(tokens)?;
        if tokens.compute_hash().is_some_and(|hash| Some(hash) != token_hash) {
            return Err(Rejection::malformed("tokens do not match token_hash"));
        }
        let (tag, nullifier) = (Tag::from_bytes(&tag)?, Nullifier::from_bytes(&nullifier)?);
        Self::from_parts(Epoch(epoch), tag, payload, token_hash, tokens, nullifier)
    }

    /// Encodes the envelope.
    pub fn to_wire(&self) -> wire::Envelope {
        wire::Envelope {
            epoch: self.ballot.epoch.0,
            tag: Bytes::copy_from_slice(self.tag.as_bytes()),
            payload: self.payload.clone(),
            nullifier: Bytes::copy_from_slice(self.ballot.nullifier.as_bytes()),
            token_hash: self.token_hash.map(|hash| Bytes::copy_from_slice(&hash)).unwrap_or_default(),
            tokens: self.tokens.as_bytes().clone(),
        }
    }

    /// The push tokens, or none if they have been removed.
    pub fn tokens(&self) -> &Tokens {
        &self.tokens
    }

    /// Whether the envelope has only the hash of its tokens.
    pub fn lacks_tokens(&self) -> bool {
        self.token_hash.is_some() && self.tokens.as_slice().is_empty()
    }

    /// Leaves only the tokens' hash, which is all that a subscriber needs to check the certificate.
    pub fn remove_tokens(&mut self) {
        self.tokens = Tokens::default();
    }

    /// Refuses an envelope whose tokens have been removed.
    pub fn require_tokens(&self) -> Result<(), Rejection> {
        if self.lacks_tokens() {
            return Err(Rejection::malformed("the envelope has a token_hash but no tokens"));
        }
        Ok(())
    }

    /// The epoch, nullifier and signal.
    pub fn ballot(&self) -> &Ballot {
        &self.ballot
    }

    /// The epoch in the proof.
    pub fn epoch(&self) -> Epoch {
        self.ballot.epoch
    }

    /// The message's identity.
    pub fn id(&self) -> MessageId {
        self.id
    }

    /// The channel's tag for the epoch.
    pub fn tag(&self) -> Tag {
        self.tag
    }

    /// The padded ciphertext.
    pub fn payload(&self) -> &Bytes {
        &self.payload
    }
}

impl fmt::Debug for Envelope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Envelope(epoch {}, {} bytes)", self.epoch(), self.payload.len())
    }
}
