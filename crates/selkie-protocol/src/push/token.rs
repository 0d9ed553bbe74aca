//! Tokens: HPKE encryptions (RFC 9180) of a handle, an epoch and a hint, which name no gateway.

use std::time::Duration;

use bytes::Bytes;
use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use rand::CryptoRng;

use super::{GatewayId, Hint, HintKey};
use crate::sealing::{ENCAPSULATED_KEY_BYTES, Kdf, Kem, RequestAead};
use crate::{
    Directory, Epoch, Rejection, RelayKeys, SealingKey, hash_parts, split_chunks, take_prefix, to_array, wire,
};

/// The encapsulated key (32), the handle (16), the epoch (4, little-endian), the hint (12) and the authentication tag (16).
pub const TOKEN_BYTES: usize = 80;
/// The most devices that one message wakes.
pub const MAX_TOKENS: usize = 64;
/// The token counts that an envelope can have, padding included.
pub const TOKEN_COUNTS: [usize; 4] = [0, 4, 16, MAX_TOKENS];
/// The tokens in one `TokenBatch`.
pub const MAX_BATCH_TOKENS: usize = 512;
/// A gateway accepts a token for this long after its epoch's end.
pub const TOKEN_LIFETIME: Duration = Duration::from_secs(240);

const TOKEN_INFO: &[u8] = b"selkie token v1";

/// One sealed [`TokenContent`], or padding.
pub type Token = [u8; TOKEN_BYTES];

/// The capability to wake a device.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Handle(pub [u8; 16]);

/// What a device shares in a chat, so that its senders can wake it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PushAddress {
    /// The gateway that has issued `handle`.
    pub gateway_id: GatewayId,
    /// One of the device's handles.
    pub handle: Handle,
}

impl PushAddress {
    /// The encoded length.
    pub const BYTES: usize = 20;

    /// Decodes an address.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Rejection> {
        let [a, b, c, d, handle @ ..] = to_array::<{ Self::BYTES }>("push address", bytes)?;
        Ok(Self { gateway_id: GatewayId(u32::from_be_bytes([a, b, c, d])), handle: Handle(handle) })
    }

    /// Encodes the address.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        [&self.gateway_id.0.to_be_bytes()[..], &self.handle.0].concat().try_into().expect("the fields have 20 bytes")
    }
}

/// What a gateway reads in a token.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct TokenContent {
    /// Selects the device.
    pub handle: Handle,
    /// The epoch of the message.
    pub epoch: Epoch,
    /// Passed on to the device.
    pub hint: Hint,
}

impl TokenContent {
    /// Encrypts the content for the gateway with `key`. Returns `None` if `key` has small order.
    pub fn seal(&self, key: &SealingKey, rng: &mut impl CryptoRng) -> Option<Token> {
        let plaintext = [&self.handle.0[..], &(self.epoch.0 as u32).to_le_bytes(), &self.hint.0].concat();
        let (encapsulated_key, mut context) =
            hpke::setup_sender_with_rng::<RequestAead, Kdf, Kem>(&OpModeS::Base, &key.0, TOKEN_INFO, rng).ok()?;
        [&encapsulated_key.to_bytes()[..], &context.seal(&plaintext, &[]).ok()?].concat().try_into().ok()
    }

    /// Decrypts `token`. Returns `None` for padding, a forgery or another gateway's token.
    pub fn open(keys: &RelayKeys, token: &Token) -> Option<Self> {
        let (encapsulated_key, ciphertext) = token.split_at(ENCAPSULATED_KEY_BYTES);
        let (private_key, encapsulated_key) = (&keys.opening_key.0, Deserializable::from_bytes(encapsulated_key).ok()?);
        let context =
            hpke::setup_receiver::<RequestAead, Kdf, Kem>(&OpModeR::Base, private_key, &encapsulated_key, TOKEN_INFO);
        let plaintext = context.ok()?.open(ciphertext, &[]).ok()?;
        let (handle, rest) = plaintext.split_first_chunk()?;
        let (epoch, hint) = rest.split_first_chunk()?;
        let epoch = Epoch(u32::from_le_bytes(*epoch).into());
        Some(Self { handle: Handle(*handle), epoch, hint: Hint(hint.try_into().ok()?) })
    }
}

/// Starts with a real public key, because random bytes are distinguishable from one.
fn create_padding(rng: &mut impl CryptoRng) -> Token {
    let mut token = [0; TOKEN_BYTES];
    rng.fill_bytes(&mut token);
    token[..ENCAPSULATED_KEY_BYTES].copy_from_slice(&Kem::gen_keypair_with_rng(rng).1.to_bytes());
    token
}

/// The tokens of one envelope. The default has none.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Tokens(Bytes);

impl Tokens {
    /// Seals a token for each of `addresses`, and pads them to the lowest of [`TOKEN_COUNTS`] that is at least `min_count`.
    /// An address whose gateway is not in `directory` gets padding. Fails for more than [`MAX_TOKENS`].
    pub fn seal(
        directory: &Directory,
        addresses: &[PushAddress],
        min_count: usize,
        epoch: Epoch,
        hint_key: &HintKey,
        message_uid: &[u8; 16],
        rng: &mut impl CryptoRng,
    ) -> Result<Self, Rejection> {
        let needed_count = addresses.len().max(min_count);
        let count = TOKEN_COUNTS.into_iter().find(|&count| count >= needed_count).ok_or_else(|| {
            Rejection::malformed(format!("a message needs {needed_count} tokens, above max_tokens {MAX_TOKENS}"))
        })?;
        let seal_address = |address: &PushAddress| {
            let content = TokenContent {
                handle: address.handle,
                epoch,
                hint: hint_key.create_hint(epoch, message_uid, &address.handle),
            };
            content.seal(&directory.get_gateway(address.gateway_id)?.sealing_key, rng)
        };
        let mut tokens: Vec<Token> = addresses.iter().filter_map(seal_address).collect();
        tokens.resize_with(count, || create_padding(rng));
        // A token's index must not tell whether it is padding.
        tokens.sort_unstable();
        Ok(Self(tokens.into_flattened().into()))
    }

    /// Refuses a count that is not one of [`TOKEN_COUNTS`].
    pub fn from_bytes(bytes: Bytes) -> Result<Self, Rejection> {
        let count = split_chunks::<TOKEN_BYTES>("tokens", &bytes)?.len();
        if !TOKEN_COUNTS.contains(&count) {
            return Err(Rejection::malformed(format!(
                "the envelope has {count} tokens, expected one of {TOKEN_COUNTS:?}"
            )));
        }
        Ok(Self(bytes))
    }

    /// The concatenated tokens.
    pub fn as_bytes(&self) -> &Bytes {
        &self.0
    }

    /// The tokens.
    pub fn as_slice(&self) -> &[Token] {
        self.0.as_chunks().0
    }

    /// What the signal covers, unless there are no tokens.
    pub(crate) fn compute_hash(&self) -> Option<[u8; 16]> {
        (!self.0.is_empty()).then(|| take_prefix(&hash_parts("selkie tokens v1", &[&self.0])))
    }
}

/// Validates `batch`.
pub fn decode_token_batch(batch: &wire::TokenBatch) -> Result<&[Token], Rejection> {
    let tokens = split_chunks("tokens", &batch.tokens)?;
    if tokens.len() > MAX_BATCH_TOKENS {
        return Err(Rejection::malformed(format!("the batch has {} tokens, above {MAX_BATCH_TOKENS}", tokens.len())));
    }
    Ok(tokens)
}
