//! DHKEM(X25519, HKDF-SHA256) of RFC 9180 in base mode, with AWS-LC's X25519. The `hpke` crate's own takes over twice
//! as long, and each message is sealed and opened once.

use std::sync::Arc;

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use hpke::kdf::{HkdfSha256, Kdf};
use hpke::kem::{SharedSecret, X25519HkdfSha256 as Reference};
use hpke::{Deserializable, HpkeError, Kem, Serializable};
use rand::CryptoRng;
use subtle::{Choice, ConstantTimeEq};
use zeroize::Zeroizing;

type ReferenceKey = <Reference as Kem>::PrivateKey;

const SUITE_ID: &[u8] = b"KEM\x00\x20";

pub(crate) struct X25519Kem;

/// A private key in AWS-LC's form. Loading one costs a third of an agreement, so a relay keeps its own loaded.
#[derive(Clone)]
pub(crate) struct KeyPair {
    private_key: ReferenceKey,
    agreement_key: Arc<PrivateKey>,
    public_key: <Reference as Kem>::PublicKey,
}

impl ConstantTimeEq for KeyPair {
    fn ct_eq(&self, other: &Self) -> Choice {
        self.private_key.ct_eq(&other.private_key)
    }
}

impl Serializable for KeyPair {
    type OutputSize = <ReferenceKey as Serializable>::OutputSize;

    fn write_exact(&self, buffer: &mut [u8]) {
        self.private_key.write_exact(buffer);
    }
}

impl Deserializable for KeyPair {
    fn from_bytes(bytes: &[u8]) -> Result<Self, HpkeError> {
        let private_key = ReferenceKey::from_bytes(bytes)?;
        let agreement_key = PrivateKey::from_private_key(&X25519, bytes).expect("any 32 bytes are an X25519 key");
        let public_key = agreement_key.compute_public_key().expect("every X25519 key has a public key");
        let public_key = Deserializable::from_bytes(public_key.as_ref())?;
        Ok(Self { private_key, agreement_key: Arc::new(agreement_key), public_key })
    }
}

/// `context` is the encapsulated key and the recipient's key. Returns `None` if `peer_key` has small order.
fn derive_secret(own_key: &KeyPair, peer_key: &[u8], context: [&[u8]; 2]) -> Option<SharedSecret<X25519Kem>> {
    let mut secret = SharedSecret::<X25519Kem>::default();
    let expand =
        |point: &[u8]| HkdfSha256::extract_and_expand(point, SUITE_ID, &context.concat(), &mut secret.0).map_err(drop);
    agree(&own_key.agreement_key, UnparsedPublicKey::new(&X25519, peer_key), (), expand).ok()?;
    Some(secret)
}

impl Kem for X25519Kem {
    type PublicKey = <Reference as Kem>::PublicKey;
    type PrivateKey = KeyPair;
    type EncappedKey = <Reference as Kem>::EncappedKey;
    type NSecret = <Reference as Kem>::NSecret;
    const KEM_ID: u16 = Reference::KEM_ID;

    fn sk_to_pk(private_key: &Self::PrivateKey) -> Self::PublicKey {
        private_key.public_key.clone()
    }

    fn derive_keypair(seed: &[u8]) -> (Self::PrivateKey, Self::PublicKey) {
        let (private_key, public_key) = Reference::derive_keypair(seed);
        let key_bytes = Zeroizing::new(<[u8; 32]>::from(private_key.to_bytes()));
        (KeyPair::from_bytes(&*key_bytes).expect("a private key has 32 bytes"), public_key)
    }

    fn encap_with_rng(
        recipient_key: &Self::PublicKey,
        sender_keys: Option<(&Self::PrivateKey, &Self::PublicKey)>,
        rng: &mut impl CryptoRng,
    ) -> Result<(SharedSecret<Self>, Self::EncappedKey), HpkeError> {
        assert!(sender_keys.is_none(), "only the base mode is implemented");
        let mut key_bytes = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut *key_bytes);
        let own_key = KeyPair::from_bytes(&*key_bytes)?;
        let (encapsulated_key, recipient_key) = (own_key.public_key.to_bytes(), recipient_key.to_bytes());
        let secret = derive_secret(&own_key, &recipient_key, [&encapsulated_key, &recipient_key]);
        Ok((secret.ok_or(HpkeError::EncapError)?, Deserializable::from_bytes(&encapsulated_key)?))
    }

    fn decap(
        private_key: &Self::PrivateKey,
        sender_key: Option<&Self::PublicKey>,
        encapsulated_key: &Self::EncappedKey,
    ) -> Result<SharedSecret<Self>, HpkeError> {
        assert!(sender_key.is_none(), "only the base mode is implemented");
        let (encapsulated_key, recipient_key) = (encapsulated_key.to_bytes(), private_key.public_key.to_bytes());
        derive_secret(private_key, &encapsulated_key, [&encapsulated_key, &recipient_key]).ok_or(HpkeError::DecapError)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::ChaCha20Rng;

    use super::*;

    #[test]
    fn secrets_match_the_hpke_crate_in_both_directions() {
        let rng = &mut ChaCha20Rng::seed_from_u64(1);
        for _ in 0..20 {
            let (private_key, public_key) = Reference::gen_keypair_with_rng(rng);
            let (secret, encapsulated_key) = X25519Kem::encap_with_rng(&public_key, None, rng).unwrap();
            assert_eq!(Reference::decap(&private_key, None, &encapsulated_key).unwrap().0, secret.0);
            let (secret, encapsulated_key) = Reference::encap_with_rng(&public_key, None, rng).unwrap();
            let key_pair = KeyPair::from_bytes(&private_key.to_bytes()).unwrap();
            assert_eq!(X25519Kem::decap(&key_pair, None, &encapsulated_key).unwrap().0, secret.0);
        }
    }

    #[test]
    fn small_order_keys_are_refused() {
        let (rng, identity) = (&mut ChaCha20Rng::seed_from_u64(1), [0; 32]);
        let private_key = X25519Kem::gen_keypair_with_rng(rng).0;
        assert!(X25519Kem::encap_with_rng(&Deserializable::from_bytes(&identity).unwrap(), None, rng).is_err());
        assert!(X25519Kem::decap(&private_key, None, &Deserializable::from_bytes(&identity).unwrap()).is_err());
    }
}
