//! The secret that a device shares with its gateway, and the keys that follow from it.

use std::time::Duration;

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use rand::CryptoRng;
use zeroize::Zeroizing;

use super::web_push::ReceiverKeys;
use super::{Handle, PUSH_BYTES, Push};
use crate::{Hash, Rejection, hash_parts, take_prefix, to_array, wire};

/// The handles of one device.
pub const MAX_HANDLES: usize = 64;
/// The largest `min_interval_s` of a handle.
pub const MAX_HANDLE_INTERVAL: Duration = Duration::from_secs(86_400);

/// What the gateway stores in place of a [`DeviceSecret`].
pub type DeviceId = [u8; 16];

/// Authenticates one device's requests to one gateway.
#[derive(Clone)]
pub struct DeviceSecret(Zeroizing<[u8; 32]>);

impl wire::PushEndpoint {
    /// Returns the `endpoint_hash` of a `DeviceStatus`.
    pub fn compute_hash(&self) -> bytes::Bytes {
        hash_parts("selkie push endpoint v1", &[&prost::Message::encode_to_vec(self)]).to_vec().into()
    }
}

impl Handle {
    /// Returns the handle of a `HandleSetting` with `shared_seed`, which is the same at every gateway.
    pub fn from_shared_seed(shared_seed: &[u8]) -> Self {
        Self(take_prefix(&hash_parts("selkie shared handle v1", &[shared_seed])))
    }
}

impl DeviceSecret {
    /// Makes a random secret.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut secret = Zeroizing::new([0; 32]);
        rng.fill_bytes(&mut *secret);
        Self(secret)
    }

    /// Decodes a secret.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Rejection> {
        Ok(Self(Zeroizing::new(to_array("device_secret", bytes)?)))
    }

    /// The encoding. The caller must not leak its copy.
    pub fn expose_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// The id under which the gateway stores the device.
    pub fn derive_id(&self) -> DeviceId {
        take_prefix(&hash_parts("selkie push device v1", &[&*self.0]))
    }

    /// The key of the device's pushes.
    pub fn derive_push_key(&self) -> PushKey {
        PushKey(hash_parts("selkie push key v1", &[&*self.0]))
    }

    /// Returns a request of this device.
    pub fn build_request(&self, body: wire::gateway_request::Body) -> wire::GatewayRequest {
        wire::GatewayRequest { device_secret: Bytes::copy_from_slice(&*self.0), body: Some(body) }
    }

    /// Returns the Web Push endpoint at `url`, with keys that follow from this secret.
    pub fn build_web_push_endpoint(&self, url: String) -> wire::PushEndpoint {
        let endpoint = ReceiverKeys::derive(&self.0).to_endpoint(url);
        wire::PushEndpoint { service: Some(wire::push_endpoint::Service::WebPush(endpoint)) }
    }

    /// Decrypts a sealed push, or the RFC 8291 body that an endpoint of [`Self::build_web_push_endpoint`] has received.
    pub fn open_push(&self, bytes: &[u8]) -> Result<Push, Rejection> {
        let key = self.derive_push_key();
        let push = match bytes.len() {
            PUSH_BYTES => key.open_push(bytes),
            _ => ReceiverKeys::derive(&self.0).decrypt(bytes).and_then(|sealed| key.open_push(&sealed)),
        };
        push.ok_or_else(|| Rejection::malformed(format!("the push of {} bytes does not decrypt", bytes.len())))
    }
}

/// Hides a push from the push service, and authenticates it.
#[derive(Clone)]
pub struct PushKey(pub Hash);

impl PushKey {
    fn to_cipher(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &self.0).expect("a hash has the length of a key"))
    }

    /// Returns [`PUSH_BYTES`] bytes.
    pub fn seal_push(&self, push: &Push, rng: &mut impl CryptoRng) -> Vec<u8> {
        let (mut nonce, mut buffer) = ([0; NONCE_LEN], push.encode());
        rng.fill_bytes(&mut nonce);
        (self.to_cipher().seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut buffer))
            .expect("a push is far below the AEAD's limit");
        [&nonce[..], &buffer].concat()
    }

    fn open_push(&self, sealed: &[u8]) -> Option<Push> {
        let (nonce, ciphertext) = sealed.split_first_chunk()?;
        let (nonce, mut buffer) = (Nonce::assume_unique_for_key(*nonce), ciphertext.to_vec());
        Push::decode(self.to_cipher().open_in_place(nonce, Aad::empty(), &mut buffer).ok()?)
    }
}
