//! Message encryption for Web Push (RFC 8291), in one `aes128gcm` record (RFC 8188).

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::agreement::{ECDH_P256, PrivateKey, UnparsedPublicKey, agree};
use aws_lc_rs::hmac::{self, HMAC_SHA256};
use bytes::Bytes;
use rand::CryptoRng;

use crate::{Hash, Rejection, hash_parts, take_prefix, wire};

const PUBLIC_KEY_BYTES: usize = 65;
const AUTH_SECRET_BYTES: usize = 16;
const SALT_BYTES: usize = 16;
/// The salt, the record size, the key's length and the sender's key.
const HEADER_BYTES: usize = SALT_BYTES + 5 + PUBLIC_KEY_BYTES;
const RECORD_BYTES: u32 = 4096;
const LAST_RECORD_DELIMITER: u8 = 2;

pub(super) struct KeyPair {
    private_key: PrivateKey,
    public_key: Vec<u8>,
}

impl KeyPair {
    pub fn from_scalar(scalar: &[u8]) -> Option<Self> {
        Self::from_private_key(PrivateKey::from_private_key(&ECDH_P256, scalar).ok()?)
    }

    fn from_private_key(private_key: PrivateKey) -> Option<Self> {
        Some(Self { public_key: private_key.compute_public_key().ok()?.as_ref().to_vec(), private_key })
    }

    fn derive(seed: &Hash) -> Self {
        (0..=u8::MAX)
            .find_map(|attempt| Self::from_scalar(&hash_parts("selkie web push key v1", &[seed, &[attempt]])))
            .expect("only one hash in 2^32 is not a P-256 scalar")
    }

    /// `public_keys` are the receiver's and the sender's. Returns `None` if `peer_key` is not on the curve.
    fn derive_cipher(
        &self,
        peer_key: &[u8],
        public_keys: [&[u8]; 2],
        auth_secret: &[u8],
        salt: &[u8],
    ) -> Option<(LessSafeKey, Nonce)> {
        let sign = |key: &[u8], data: &[u8]| hmac::sign(&hmac::Key::new(HMAC_SHA256, key), data);
        let peer_key = UnparsedPublicKey::new(&ECDH_P256, peer_key);
        let extracted = agree(&self.private_key, peer_key, (), |point| Ok(sign(auth_secret, point))).ok()?;
        let key_info = [b"WebPush: info\0", public_keys[0], public_keys[1], &[1]].concat();
        let record_key = sign(salt, sign(extracted.as_ref(), &key_info).as_ref());
        let key = sign(record_key.as_ref(), b"Content-Encoding: aes128gcm\0\x01");
        let nonce = sign(record_key.as_ref(), b"Content-Encoding: nonce\0\x01");
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &key.as_ref()[..16]).ok()?);
        Some((key, Nonce::assume_unique_for_key(*nonce.as_ref().first_chunk()?)))
    }

    pub fn encrypt(&self, endpoint: &wire::WebPushEndpoint, salt: &[u8], plaintext: &[u8]) -> Option<Vec<u8>> {
        let wire::WebPushEndpoint { public_key, auth_secret, .. } = endpoint;
        if public_key.len() != PUBLIC_KEY_BYTES || auth_secret.len() != AUTH_SECRET_BYTES {
            return None;
        }
        let (key, nonce) = self.derive_cipher(public_key, [public_key, &self.public_key], auth_secret, salt)?;
        let mut record = [plaintext, &[LAST_RECORD_DELIMITER]].concat();
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut record).ok()?;
        Some([salt, &RECORD_BYTES.to_be_bytes(), &[PUBLIC_KEY_BYTES as u8], &self.public_key, &record].concat())
    }
}

/// Returns the body of a request to `endpoint`. Fails if the endpoint's keys are invalid.
pub fn encrypt_web_push(
    endpoint: &wire::WebPushEndpoint,
    plaintext: &[u8],
    rng: &mut impl CryptoRng,
) -> Result<Vec<u8>, Rejection> {
    let mut salt = [0; SALT_BYTES];
    rng.fill_bytes(&mut salt);
    // Unlike an imported key, a generated one is not validated, which saves a multiplication.
    let key_pair = PrivateKey::generate(&ECDH_P256).ok().and_then(KeyPair::from_private_key);
    key_pair.expect("the system has randomness").encrypt(endpoint, &salt, plaintext).ok_or_else(|| {
        Rejection::malformed("the endpoint needs an uncompressed P-256 public_key and an auth_secret of 16 bytes")
    })
}

/// The private keys of a subscription.
pub(super) struct ReceiverKeys {
    pub key_pair: KeyPair,
    pub auth_secret: [u8; AUTH_SECRET_BYTES],
}

impl ReceiverKeys {
    pub fn derive(seed: &Hash) -> Self {
        let auth_secret = take_prefix(&hash_parts("selkie web push auth v1", &[seed]));
        Self { key_pair: KeyPair::derive(seed), auth_secret }
    }

    pub fn to_endpoint(&self, url: String) -> wire::WebPushEndpoint {
        let public_key = self.key_pair.public_key.clone().into();
        wire::WebPushEndpoint { url, public_key, auth_secret: Bytes::copy_from_slice(&self.auth_secret) }
    }

    pub fn decrypt(&self, body: &[u8]) -> Option<Vec<u8>> {
        let (header, record) = body.split_at_checked(HEADER_BYTES)?;
        if record.len() > RECORD_BYTES as usize {
            return None;
        }
        let (salt, sender_key) = (&header[..SALT_BYTES], &header[HEADER_BYTES - PUBLIC_KEY_BYTES..]);
        let public_keys = [&self.key_pair.public_key[..], sender_key];
        let (key, nonce) = self.key_pair.derive_cipher(sender_key, public_keys, &self.auth_secret, salt)?;
        let mut record = record.to_vec();
        let padded = key.open_in_place(nonce, Aad::empty(), &mut record).ok()?;
        let end = padded.iter().rposition(|&byte| byte != 0)?;
        (padded[end] == LAST_RECORD_DELIMITER).then(|| padded[..end].to_vec())
    }
}
