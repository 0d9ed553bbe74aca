//! Inboxes, which everyone with the address can write to, and only the owner can read.
//!
//! An address is an Ed25519 public key `A`. As in Tor's onion services, the key of an epoch is `h A`, where `h` is a hash of
//! `A` and the epoch. Without the address, the keys of two epochs are unrelated. Only the owner has their private keys.

use std::fmt;

use aws_lc_rs::digest::{SHA512, digest};
use bytes::Bytes;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use rand::{CryptoRng, RngExt};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{Epoch, Hash, PublicKey, Rejection, RelayId, Tag, hash_parts, split_chunks, take_prefix, to_array};

/// What a contact needs to write to an inbox. It links all the inbox's tags, so `Debug` does not print it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct InboxAddress([u8; Self::BYTES]);

impl InboxAddress {
    /// The encoded length.
    pub const BYTES: usize = 32;

    /// Decodes an address. A small-order component would survive the blinding and link the epochs, so it is refused.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Rejection> {
        let compressed = CompressedEdwardsY(to_array("inbox address", bytes)?);
        let is_valid =
            |point: EdwardsPoint| point.is_torsion_free() && !point.is_small_order() && point.compress() == compressed;
        match compressed.decompress().is_some_and(is_valid) {
            true => Ok(Self(compressed.0)),
            false => Err(Rejection::malformed("inbox address is not a canonical Ed25519 point of prime order")),
        }
    }

    /// The encoding.
    pub fn as_bytes(&self) -> &[u8; Self::BYTES] {
        &self.0
    }

    /// Returns the inbox's tag in `epoch`. [`InboxKey::derive_tag`] gives the same tag in less time.
    pub fn derive_tag(&self, epoch: Epoch) -> Tag {
        let point = CompressedEdwardsY(self.0).decompress().expect("the address was validated");
        hash_epoch_key(epoch, &(point * self.derive_blinding_factor(epoch)).compress().0)
    }

    fn derive_blinding_factor(&self, epoch: Epoch) -> Scalar {
        derive_scalar("selkie inbox blinding v1", &[&self.0, &epoch.0.to_le_bytes()])
    }
}

impl fmt::Debug for InboxAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("InboxAddress(redacted)")
    }
}

/// The secret of an inbox, which relays demand from its readers. `Debug` does not print it.
#[derive(Clone, ZeroizeOnDrop)]
pub struct InboxKey {
    secret: [u8; 32],
    scalar: Scalar,
    #[zeroize(skip)]
    address: InboxAddress,
}

impl InboxKey {
    /// Draws the secret of a new inbox.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_bytes(rng.random())
    }

    /// Derives the key from `secret`, which can be any 32 random bytes.
    pub fn from_bytes(secret: [u8; 32]) -> Self {
        let scalar = derive_scalar("selkie inbox key v1", &[&secret]);
        Self { secret, scalar, address: InboxAddress(EdwardsPoint::mul_base(&scalar).compress().0) }
    }

    /// Returns the secret. Copies that the caller makes are not zeroized.
    pub fn expose_secret(&self) -> &[u8; 32] {
        &self.secret
    }

    /// The address at which others write to the inbox.
    pub fn address(&self) -> InboxAddress {
        self.address
    }

    /// Returns the inbox's tag in `epoch`.
    pub fn derive_tag(&self, epoch: Epoch) -> Tag {
        hash_epoch_key(epoch, &EdwardsPoint::mul_base(&self.derive_epoch_scalar(epoch)).compress().0)
    }

    /// Lets `relay_id` serve the inbox's tag of `epoch`, as a store, fanout or witness.
    pub fn sign_request(&self, epoch: Epoch, relay_id: RelayId) -> InboxSignature {
        let (scalar, message) = (self.derive_epoch_scalar(epoch), hash_request(epoch, relay_id));
        // RFC 8032, section 5.1.6, from step 2 on. Its step 1 derives the scalar from a seed, which a blinded key lacks.
        let nonce = Zeroizing::new(derive_scalar("selkie inbox nonce v1", &[&self.secret, &message]));
        let points = EdwardsPoint::compress_batch(&[EdwardsPoint::mul_base(&scalar), EdwardsPoint::mul_base(&nonce)]);
        let [epoch_key, commitment] = points.map(|point| point.0);
        let hash = digest(&SHA512, [commitment, epoch_key, message].as_flattened());
        let challenge = Scalar::from_bytes_mod_order_wide(hash.as_ref().try_into().expect("SHA-512 has 64 bytes"));
        let parts = [epoch_key, commitment, (*nonce + challenge * *scalar).to_bytes()];
        InboxSignature(parts.as_flattened().try_into().expect("each part has 32 bytes"))
    }

    fn derive_epoch_scalar(&self, epoch: Epoch) -> Zeroizing<Scalar> {
        Zeroizing::new(self.scalar * self.address.derive_blinding_factor(epoch))
    }
}

impl PartialEq for InboxKey {
    fn eq(&self, other: &Self) -> bool {
        self.address == other.address
    }
}

impl Eq for InboxKey {}

impl fmt::Debug for InboxKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("InboxKey(redacted)")
    }
}

/// An inbox's public key of one epoch, and its unverified Ed25519 signature on that epoch and one relay.
#[derive(Clone, PartialEq, Eq)]
pub struct InboxSignature([u8; Self::BYTES]);

impl InboxSignature {
    /// The encoded length.
    pub const BYTES: usize = 96;

    /// Decodes a wire field that is empty if the request names no inbox.
    pub fn decode_optional(bytes: &[u8]) -> Result<Option<Self>, Rejection> {
        (!bytes.is_empty()).then(|| to_array("inbox_signature", bytes).map(Self)).transpose()
    }

    /// Decodes a wire field that concatenates several signatures.
    pub fn decode_list(bytes: &[u8]) -> Result<Vec<Self>, Rejection> {
        Ok(split_chunks("inbox_signatures", bytes)?.iter().copied().map(Self).collect())
    }

    /// Concatenates `signatures` into one wire field.
    pub fn encode_list<'a>(signatures: impl IntoIterator<Item = &'a Self>) -> Bytes {
        signatures.into_iter().flat_map(|signature| signature.0).collect()
    }

    /// Returns the tag that the signature claims, without verifying it.
    pub fn compute_claimed_tag(&self, epoch: Epoch) -> Tag {
        hash_epoch_key(epoch, &take_prefix(&self.0))
    }

    /// Returns the tag that the inbox's owner has let `relay_id` serve in `epoch`.
    pub fn verify(&self, epoch: Epoch, relay_id: RelayId) -> Result<Tag, Rejection> {
        let (epoch_key, signature) = self.0.split_at(32);
        if PublicKey::from_bytes(epoch_key).is_ok_and(|key| key.has_signed(&hash_request(epoch, relay_id), signature)) {
            Ok(self.compute_claimed_tag(epoch))
        } else {
            Err(Rejection::malformed(format!(
                "the inbox's signature is not valid for epoch {epoch} and relay {relay_id}"
            )))
        }
    }
}

impl fmt::Debug for InboxSignature {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("InboxSignature(redacted)")
    }
}

fn hash_request(epoch: Epoch, relay_id: RelayId) -> Hash {
    hash_parts("selkie inbox request v1", &[&epoch.0.to_le_bytes(), &u64::from(relay_id.0).to_le_bytes()])
}

fn derive_scalar(domain: &str, parts: &[&[u8]]) -> Scalar {
    let mut bytes = Zeroizing::new([0; 64]);
    blake3::Hasher::new_keyed(&hash_parts(domain, parts)).finalize_xof().fill(&mut *bytes);
    Scalar::from_bytes_mod_order_wide(&bytes)
}

/// The hash covers the epoch, so a search for a key with another inbox's tag can aim at only one epoch.
fn hash_epoch_key(epoch: Epoch, epoch_key: &[u8; 32]) -> Tag {
    Tag::for_inbox(take_prefix(&hash_parts("selkie inbox tag v1", &[&epoch.0.to_le_bytes(), epoch_key])))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    #[test]
    fn key_and_address_derive_the_same_tag_which_differs_by_inbox_and_epoch() {
        let mut prefixes = BTreeSet::new();
        for key in (0..8).map(|seed| InboxKey::from_bytes([seed; 32])) {
            let address = InboxAddress::from_bytes(key.address().as_bytes()).unwrap();
            for epoch in (0..8).map(Epoch) {
                assert_eq!(address.derive_tag(epoch), key.derive_tag(epoch));
                assert!(prefixes.insert(key.derive_tag(epoch).prefix()));
            }
        }
    }

    #[test]
    fn signature_holds_only_for_its_epoch_relay_and_bytes() {
        let (key, epoch, relay_id) = (InboxKey::from_bytes([1; 32]), Epoch(912), RelayId(7));
        let signature = key.sign_request(epoch, relay_id);
        assert_eq!(signature.verify(epoch, relay_id), Ok(key.address().derive_tag(epoch)));
        assert!(signature.verify(epoch.next(), relay_id).is_err() && signature.verify(epoch, RelayId(8)).is_err());
        for bit_index in 0..8 * InboxSignature::BYTES {
            let mut changed = signature.clone();
            changed.0[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(changed.verify(epoch, relay_id).is_err(), "{bit_index}");
        }
        let next = key.sign_request(epoch.next(), relay_id);
        assert!(signature.0.windows(4).all(|window| next.0.windows(4).all(|other| window != other)));
    }

    #[test]
    #[ignore = "a measurement"]
    fn measure_a_week_of_epochs() {
        let (key, relay_id) = (InboxKey::from_bytes([1; 32]), RelayId(7));
        let signature = key.sign_request(Epoch(0), relay_id);
        let measure = |name: &str, operation: &dyn Fn(Epoch) -> Tag| {
            let start_time = std::time::Instant::now();
            (0..10_080).for_each(|epoch| _ = std::hint::black_box(operation(Epoch(epoch))));
            println!("{name}: {:.1?} each", start_time.elapsed() / 10_080);
        };
        measure("tag from the key", &|epoch| key.derive_tag(epoch));
        measure("tag from the address", &|epoch| key.address().derive_tag(epoch));
        measure("signature", &|epoch| key.sign_request(epoch, relay_id).compute_claimed_tag(epoch));
        measure("verification", &|_| signature.verify(Epoch(0), relay_id).unwrap());
    }

    #[test]
    fn tag_and_signature_match_their_test_vector() {
        let (key, epoch) = (InboxKey::from_bytes([2; 32]), Epoch(912));
        let (address, tag, signature) = (key.address(), key.derive_tag(epoch), key.sign_request(epoch, RelayId(7)));
        let lines = [&address.0[..], tag.as_bytes(), &signature.0].map(|bytes| data_encoding::HEXLOWER.encode(bytes));
        assert_eq!(lines.join("\n"), include_str!("../tests/fixtures/inbox-v1.hex").trim());
    }

    #[test]
    fn list_of_prefixes_cannot_name_an_inbox() {
        let prefix = InboxKey::from_bytes([1; 32]).derive_tag(Epoch(912)).prefix();
        let decoded = crate::TagPrefix::decode_list(&crate::TagPrefix::encode_list([prefix])).unwrap()[0];
        assert!(prefix.is_inbox() && !decoded.is_inbox() && decoded != prefix);
    }

    #[test]
    fn address_with_a_small_order_component_or_a_noncanonical_encoding_is_refused() {
        let point = EdwardsPoint::mul_base(&Scalar::from(7u8));
        let mixed = EIGHT_TORSION[1..].iter().map(|torsion| point + torsion);
        let mut encodings = Vec::from_iter(mixed.chain(EIGHT_TORSION).map(|point| point.compress().0));
        // The values of y from the modulus on, with either sign.
        for (low_byte, high_byte) in (0xed..=0xff).flat_map(|low_byte| [(low_byte, 0x7f), (low_byte, 0xff)]) {
            let mut encoding = [0xff; 32];
            (encoding[0], encoding[31]) = (low_byte, high_byte);
            encodings.push(encoding);
        }
        for encoding in encodings {
            assert!(InboxAddress::from_bytes(&encoding).is_err(), "{encoding:?}");
        }
        assert!(InboxAddress::from_bytes(&point.compress().0[1..]).is_err());
        assert!(InboxAddress::from_bytes(&point.compress().0).is_ok());
    }
}
