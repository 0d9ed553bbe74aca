//! The encryption of messages to an inbox.
//!
//! | Form | Bytes | The hint is keyed with |
//! |---|---|---|
//! | Of a pair | Nonce, and the content under the key of its direction | That direction's secret |
//! | Introduction | Nonce, a masked X25519 key, and under the agreed key the pair's seed, a [`Location`] and the content | The code's public key |
//!
//! A nonce is 16 bytes that depend on the whole message, and an 8-byte *hint*, which is a keyed hash of those. A retry in
//! the same epoch therefore repeats its bytes, and no other two messages have any in common.

use bytes::Bytes;
use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use curve25519_dalek::MontgomeryPoint;
use selkie_protocol::{Epoch, InboxAddress, MAX_PAYLOAD_BYTES, get_size_class, hash_parts, take_prefix};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::code::Location;
use crate::invite::ENCRYPTION_OVERHEAD_BYTES;
use crate::{Content, Result};

const SALT_BYTES: usize = 16;
const NONCE_BYTES: usize = 24;
/// What an introduction takes from the room of its size class.
pub const INTRODUCTION_BYTES: usize = 32 + 32 + Location::BYTES;

/// The epoch and the inbox that a message is written to. The encryption authenticates both.
#[derive(Clone, Copy)]
pub struct Target(pub Epoch, pub InboxAddress);

impl Target {
    fn encode(self) -> Vec<u8> {
        [&self.0.0.to_le_bytes()[..], self.1.as_bytes()].concat()
    }
}

/// Recognizes the messages of one writer or code.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct HintKey(pub [u8; 32]);

impl HintKey {
    pub fn from_code(public_key: &[u8; 32]) -> Self {
        Self(hash_parts("selkie code hint key v1", &[public_key]))
    }

    /// It takes one hash of one block, and is wrong with a probability of 2^-64.
    pub fn matches(&self, ciphertext: &[u8]) -> bool {
        ciphertext.first_chunk().is_some_and(|salt| ciphertext.starts_with(&self.build_nonce(salt)))
    }

    fn build_nonce(&self, salt: &[u8; SALT_BYTES]) -> [u8; NONCE_BYTES] {
        let mut nonce = [0; NONCE_BYTES];
        nonce[..SALT_BYTES].copy_from_slice(salt);
        nonce[SALT_BYTES..].copy_from_slice(&blake3::keyed_hash(&self.0, salt).as_bytes()[..NONCE_BYTES - SALT_BYTES]);
        nonce
    }
}

/// The secret of one direction of a pair, so that no message can be reflected to its writer.
#[derive(Clone, ZeroizeOnDrop)]
pub struct DirectionKey(pub [u8; 32]);

impl DirectionKey {
    pub fn new(pair_secret: &[u8], is_from_introducer: bool) -> Self {
        Self(hash_parts("selkie pair direction v1", &[pair_secret, &[is_from_introducer.into()]]))
    }

    pub fn derive_hint_key(&self) -> HintKey {
        HintKey(hash_parts("selkie pair hint key v1", &[&self.0]))
    }

    pub fn encrypt(&self, target: Target, content: &Content) -> Result<Bytes> {
        let plaintext = content.encode(target.0)?;
        let salt = take_prefix(&hash_parts("selkie pair nonce v1", &[&self.0, &target.encode(), &plaintext]));
        let nonce = self.derive_hint_key().build_nonce(&salt);
        Ok([&nonce[..], &seal(&self.derive_encryption_key(), &nonce, target, &plaintext)].concat().into())
    }

    pub fn decrypt(&self, target: Target, ciphertext: &[u8]) -> Option<Content> {
        let (nonce, sealed) = ciphertext.split_first_chunk()?;
        Content::decode(target.0, &open(&self.derive_encryption_key(), nonce, target, sealed)?)
    }

    fn derive_encryption_key(&self) -> Zeroizing<[u8; 32]> {
        hash_parts("selkie pair encryption key v1", &[&self.0]).into()
    }
}

/// What the holder of a code adds to its messages until the code's maker has confirmed the pair.
#[derive(Clone, ZeroizeOnDrop)]
pub struct Introduction {
    /// That of the code.
    pub public_key: [u8; 32],
    pub pair_seed: [u8; 32],
    /// The introducer's inbox.
    #[zeroize(skip)]
    pub location: Location,
}

impl Introduction {
    pub fn has_room(content: &Content) -> bool {
        content.compute_payload_length() + INTRODUCTION_BYTES <= MAX_PAYLOAD_BYTES
    }

    pub fn encrypt(&self, target: Target, content: &Content) -> Result<Bytes> {
        let ciphertext_bytes = get_size_class(content.compute_payload_length() + INTRODUCTION_BYTES)?;
        let mut plaintext =
            Zeroizing::new([&self.pair_seed[..], &self.location.0, &content.encode(target.0)?].concat());
        // This adds or removes only padding.
        plaintext.resize(ciphertext_bytes - ENCRYPTION_OVERHEAD_BYTES - 32, 0);
        // A key that served two messages would link them for everybody who knows the code.
        let secret = Zeroizing::new(hash_parts("selkie introduction secret v1", &[&target.encode(), &plaintext]));
        let salt = take_prefix(&hash_parts("selkie introduction nonce v1", &[&*secret]));
        let nonce = HintKey::from_code(&self.public_key).build_nonce(&salt);
        let own_key = MontgomeryPoint::mul_base_clamped(*secret).0;
        let key = derive_agreed_key(MontgomeryPoint(self.public_key).mul_clamped(*secret), &own_key, &self.public_key);
        let masked_key = apply_mask(&own_key, &self.public_key, &nonce);
        Ok([&nonce[..], &masked_key, &seal(&key, &nonce, target, &plaintext)].concat().into())
    }
}

/// Returns the secret of the pair that a holder of the code with `public_key` starts with `pair_seed`.
pub fn derive_pair_secret(public_key: &[u8; 32], pair_seed: &[u8; 32]) -> [u8; 32] {
    hash_parts("selkie pair secret v1", &[public_key, pair_seed])
}

/// The private key of a code. Only its maker has it, so no holder of the code can read or continue another's pair.
#[derive(ZeroizeOnDrop)]
pub struct CodeKey([u8; 32]);

impl CodeKey {
    /// `secret` is that of the invite's chat, or of the published inbox.
    pub fn derive(secret: &[u8]) -> Self {
        Self(hash_parts("selkie code key v1", &[secret]))
    }

    pub fn compute_public_key(&self) -> [u8; 32] {
        MontgomeryPoint::mul_base_clamped(self.0).0
    }

    /// Returns the secret of the chat that a request becomes. It is the same on all devices, and unknown to the contact.
    pub fn derive_request_secret(&self, pair_secret: &[u8; 32]) -> [u8; 32] {
        hash_parts("selkie request chat v1", &[&self.0, pair_secret])
    }

    pub fn decrypt(&self, target: Target, ciphertext: &[u8]) -> Option<(Introduction, Content)> {
        let (nonce, rest) = ciphertext.split_first_chunk()?;
        let ((masked_key, sealed), public_key) = (rest.split_first_chunk()?, self.compute_public_key());
        let peer_key = apply_mask(masked_key, &public_key, nonce);
        let key = derive_agreed_key(MontgomeryPoint(peer_key).mul_clamped(self.0), &peer_key, &public_key);
        let plaintext = open(&key, nonce, target, sealed)?;
        let (&pair_seed, rest) = plaintext.split_first_chunk()?;
        let (location, content) = rest.split_at_checked(Location::BYTES)?;
        Some((
            Introduction { public_key, pair_seed, location: Location::decode(location)? },
            Content::decode(target.0, content)?,
        ))
    }
}

fn derive_agreed_key(point: MontgomeryPoint, message_key: &[u8; 32], code_key: &[u8; 32]) -> Zeroizing<[u8; 32]> {
    hash_parts("selkie introduction key v1", &[&point.0, message_key, code_key]).into()
}

/// A relay could tell a curve point from random bytes.
fn apply_mask(key: &[u8; 32], code_key: &[u8; 32], nonce: &[u8; NONCE_BYTES]) -> [u8; 32] {
    let mask = hash_parts("selkie introduction mask v1", &[code_key, nonce]);
    std::array::from_fn(|index| key[index] ^ mask[index])
}

fn seal(key: &[u8; 32], nonce: &[u8; NONCE_BYTES], target: Target, msg: &[u8]) -> Vec<u8> {
    let result = XChaCha20Poly1305::new(key.into()).encrypt(nonce.into(), Payload { msg, aad: &target.encode() });
    result.expect("a size class is far below the AEAD's limit")
}

fn open(key: &[u8; 32], nonce: &[u8; NONCE_BYTES], target: Target, msg: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
    let result = XChaCha20Poly1305::new(key.into()).decrypt(nonce.into(), Payload { msg, aad: &target.encode() });
    result.ok().map(Zeroizing::new)
}

#[cfg(test)]
mod tests {
    use selkie_protocol::{InboxKey, SIZE_CLASSES};

    use super::*;
    use crate::MessageUid;

    fn create_target(epoch: u64, inbox_seed: u8) -> Target {
        Target(Epoch(epoch), InboxKey::from_bytes([inbox_seed; 32]).address())
    }

    fn create_text(length: usize) -> Content {
        Content::from_text(MessageUid([3; 16]), &vec![9; length])
    }

    fn create_introduction(code_key: &CodeKey) -> Introduction {
        let location = Location::new(7, create_target(0, 5).1);
        Introduction { public_key: code_key.compute_public_key(), pair_seed: [4; 32], location }
    }

    #[test]
    fn message_opens_only_for_its_pair_direction_epoch_and_inbox() {
        let (key, target) = (DirectionKey::new(&[1; 32], true), create_target(912, 1));
        let ciphertext = key.encrypt(target, &create_text(5)).unwrap();
        assert!(key.derive_hint_key().matches(&ciphertext));
        assert_eq!(key.decrypt(target, &ciphertext), Some(create_text(5)));
        for other_key in [DirectionKey::new(&[1; 32], false), DirectionKey::new(&[2; 32], true)] {
            assert!(!other_key.derive_hint_key().matches(&ciphertext));
            assert_eq!(other_key.decrypt(target, &ciphertext), None);
        }
        for other_target in [create_target(913, 1), create_target(912, 2)] {
            assert_eq!(key.decrypt(other_target, &ciphertext), None);
        }
    }

    #[test]
    fn introduction_fills_a_size_class_and_opens_only_with_the_private_key() {
        let (code_key, target) = (CodeKey::derive(&[1; 32]), create_target(912, 1));
        let introduction = create_introduction(&code_key);
        let boundaries = SIZE_CLASSES.map(|class| [class - INTRODUCTION_BYTES, class - INTRODUCTION_BYTES + 1, class]);
        for content in boundaries.into_iter().flatten().map(create_text).filter(Introduction::has_room) {
            let ciphertext = introduction.encrypt(target, &content).unwrap();
            let expected_bytes = get_size_class(content.compute_payload_length() + INTRODUCTION_BYTES).unwrap();
            assert_eq!(ciphertext.len(), expected_bytes);
            assert!(HintKey::from_code(&introduction.public_key).matches(&ciphertext));
            let (opened, opened_content) = code_key.decrypt(target, &ciphertext).unwrap();
            assert!((opened.pair_seed, opened.location, opened_content) == ([4; 32], introduction.location, content));
            assert!(CodeKey::derive(&[2; 32]).decrypt(target, &ciphertext).is_none());
        }
    }

    #[test]
    fn retry_repeats_its_bytes_only_for_the_same_epoch_and_inbox() {
        let (key, introduction) = (DirectionKey::new(&[1; 32], true), create_introduction(&CodeKey::derive(&[1; 32])));
        let encrypt_both = |target| {
            let ciphertext = introduction.encrypt(target, &create_text(5)).unwrap();
            let (nonce, rest) = ciphertext.split_first_chunk().unwrap();
            // Everybody who knows the code can remove the mask.
            let unmasked = apply_mask(rest.first_chunk().unwrap(), &introduction.public_key, nonce);
            [&key.encrypt(target, &create_text(5)).unwrap()[..], &ciphertext, &unmasked].concat()
        };
        let first = encrypt_both(create_target(912, 1));
        assert_eq!(first, encrypt_both(create_target(912, 1)));
        for other in [create_target(913, 1), create_target(912, 2)].map(encrypt_both) {
            assert!(first.windows(4).all(|window| other.windows(4).all(|other_window| window != other_window)));
        }
    }
}
