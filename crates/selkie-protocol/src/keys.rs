//! Relay identities.

use std::fmt;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use curve25519_dalek::EdwardsPoint;
use ed25519_dalek::{Signature, Verifier, VerifyingKey};
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::hash::take_prefix;
use crate::sealing::OpeningKey;
use crate::{Hash, Rejection, SealingKey, hash_parts, to_array};

/// The first four bytes of a relay's first public key, big-endian. The registry admits no two relays with one id.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RelayId(pub u32);

impl fmt::Display for RelayId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:08x}", self.0)
    }
}

impl fmt::Debug for RelayId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// The Ed25519 public key of a relay or of the operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PublicKey(VerifyingKey);

impl PublicKey {
    /// Decodes a key, and refuses one of small order.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Rejection> {
        match VerifyingKey::from_bytes(&to_array("public_key", bytes)?) {
            Ok(key) if !key.is_weak() => Ok(Self(key)),
            _ => Err(Rejection::malformed("public_key is not a valid Ed25519 key")),
        }
    }

    /// The compressed point.
    pub fn as_bytes(&self) -> &[u8; 32] {
        self.0.as_bytes()
    }

    /// The compressed point, for a message.
    pub fn to_wire(&self) -> bytes::Bytes {
        bytes::Bytes::copy_from_slice(self.as_bytes())
    }

    pub(crate) fn to_point(self) -> EdwardsPoint {
        self.0.to_edwards()
    }

    /// The id of the relay whose first key this is.
    pub fn relay_id(&self) -> RelayId {
        RelayId(u32::from_be_bytes(take_prefix(self.as_bytes())))
    }

    /// Whether `signature` signs `digest`, a domain-separated hash from [`hash_parts`].
    pub fn has_signed(&self, digest: &Hash, signature: &[u8]) -> bool {
        Signature::from_slice(signature).is_ok_and(|signature| self.0.verify(digest, &signature).is_ok())
    }
}

/// The private keys of a relay, derived from one 32-byte seed. The operator's key has the same form.
#[derive(Clone)]
pub struct RelayKeys {
    seed: Zeroizing<[u8; 32]>,
    /// AWS-LC signs faster than dalek, which verifies faster.
    signing_key: Ed25519KeyPair,
    public_key: PublicKey,
    pub(crate) opening_key: OpeningKey,
    relay_id: RelayId,
    /// The keys that rotations have replaced, oldest first. The relay answers under whichever its peers still expect.
    former_keys: Vec<RelayKeys>,
}

impl RelayKeys {
    /// Makes keys from a random seed.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut *seed);
        Self::from_seed(&seed)
    }

    /// Derives the keys. `seed` is also the Ed25519 private key.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let opening_key = OpeningKey::derive(&hash_parts("selkie sealing key v1", &[seed]));
        let signing_key = Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are an Ed25519 seed");
        let public_key = PublicKey::from_bytes(signing_key.public_key().as_ref()).expect("a derived key is valid");
        let relay_id = public_key.relay_id();
        Self { seed: Zeroizing::new(*seed), signing_key, public_key, opening_key, relay_id, former_keys: Vec::new() }
    }

    /// Returns `next` as the newest keys of this relay.
    pub fn rotate_to(mut self, next: Self) -> Self {
        let (relay_id, mut former_keys) = (self.relay_id, std::mem::take(&mut self.former_keys));
        former_keys.push(self);
        Self { relay_id, former_keys, ..next }
    }

    /// All keys of the relay, oldest first.
    pub fn list_versions(&self) -> impl DoubleEndedIterator<Item = &Self> {
        self.former_keys.iter().chain([self])
    }

    /// The keys among [`Self::list_versions`] that have `public_key`.
    pub fn find_version(&self, public_key: &PublicKey) -> Option<&Self> {
        self.list_versions().rfind(|keys| keys.public_key == *public_key)
    }

    /// The relay's first public key, which its id and its data directory are bound to.
    pub fn get_first_key(&self) -> PublicKey {
        self.former_keys.first().unwrap_or(self).public_key
    }

    /// The seed, for the key file and for TLS. The caller must not leak its copy.
    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.seed
    }

    /// The key that verifies this relay's signatures.
    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    /// The key to which phones seal requests for this relay.
    pub fn sealing_key(&self) -> SealingKey {
        self.opening_key.sealing_key()
    }

    /// This relay's id.
    pub fn relay_id(&self) -> RelayId {
        self.relay_id
    }

    /// Signs `digest`, a domain-separated hash from [`hash_parts`].
    pub fn sign_digest(&self, digest: &Hash) -> bytes::Bytes {
        bytes::Bytes::copy_from_slice(self.signing_key.sign(digest).as_ref())
    }
}

impl fmt::Debug for RelayKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "RelayKeys({})", self.relay_id())
    }
}
