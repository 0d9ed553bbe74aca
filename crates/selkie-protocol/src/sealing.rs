//! Requests that only their target relay can read (HPKE, RFC 9180), and the stream of replies to each.

use std::collections::HashMap;

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use hpke::{Deserializable, HpkeError, Kem as _, OpModeR, OpModeS, Serializable};
use parking_lot::Mutex;
use prost::Message;
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::{Rejection, RelayKeys, RequestKind, hash_parts, wire};

pub(crate) type Kem = crate::kem::X25519Kem;
pub(crate) type Kdf = hpke::kdf::HkdfSha256;
pub(crate) type RequestAead = hpke::aead::ChaCha20Poly1305;

pub(crate) const ENCAPSULATED_KEY_BYTES: usize = 32;
const REQUEST_INFO: &[u8] = b"selkie request v1";
const REPLY_EXPORT_CONTEXT: &[u8] = b"selkie reply v1";
/// The first reply starts with a random salt, so that a replayed request never reuses a key and nonce.
const SALT_BYTES: usize = 16;
/// Between one and two times this many requests stay prepared. That exceeds a coordinator's queues.
const PREPARED_GENERATION_SIZE: usize = 4096;

/// A relay's X25519 public key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SealingKey(pub(crate) <Kem as hpke::Kem>::PublicKey);

impl SealingKey {
    /// Decodes a key.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Rejection> {
        Deserializable::from_bytes(bytes)
            .map(Self)
            .map_err(|error| Rejection::malformed(format!("sealing_key: {error}")))
    }

    /// Encodes the key.
    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes().into()
    }
}

#[derive(Clone)]
pub(crate) struct OpeningKey(pub(crate) <Kem as hpke::Kem>::PrivateKey);

impl OpeningKey {
    pub(crate) fn derive(seed: &[u8]) -> Self {
        Self(Kem::derive_keypair(seed).0)
    }

    pub(crate) fn sealing_key(&self) -> SealingKey {
        SealingKey(Kem::sk_to_pk(&self.0))
    }
}

/// Encrypts `request` for the relay with `key`. Fails only if `key` has small order.
pub fn seal_request(
    key: &SealingKey,
    kind: RequestKind,
    request: &impl Message,
    rng: &mut impl CryptoRng,
) -> Result<(Bytes, ReplyOpener), Rejection> {
    let (encapsulated_key, mut context) =
        hpke::setup_sender_with_rng::<RequestAead, Kdf, Kem>(&OpModeS::Base, &key.0, REQUEST_INFO, rng)?;
    let ciphertext = context.seal(&request.encode_to_vec(), &[kind as u8])?;
    let mut secret = Zeroizing::new([0; 32]);
    context.export(REPLY_EXPORT_CONTEXT, &mut *secret)?;
    Ok(([&encapsulated_key.to_bytes()[..], &ciphertext].concat().into(), ReplyOpener { secret, cipher: None }))
}

/// Decrypts and decodes a request of the given `kind`.
pub fn open_request<T: Message + Default>(
    keys: &RelayKeys,
    kind: RequestKind,
    sealed: &[u8],
    rng: &mut impl CryptoRng,
) -> Result<(T, ReplySealer), Rejection> {
    PreparedRequests::default().open_request(keys, kind, sealed, rng)
}

type EncapsulatedKey = [u8; ENCAPSULATED_KEY_BYTES];
type RequestContext = hpke::aead::AeadCtxR<RequestAead, Kdf, Kem>;

fn set_up_context(keys: &RelayKeys, encapsulated_key: &EncapsulatedKey) -> Result<Box<RequestContext>, HpkeError> {
    let encapsulated_key = Deserializable::from_bytes(encapsulated_key)?;
    hpke::setup_receiver(&OpModeR::Base, &keys.opening_key.0, &encapsulated_key, REQUEST_INFO).map(Box::new)
}

/// The key agreements of requests that have yet to be opened, which take most of that time. All calls must have the same `keys`.
#[derive(Default)]
pub struct PreparedRequests {
    /// The current generation, then the previous one.
    generations: Mutex<[HashMap<EncapsulatedKey, Box<RequestContext>>; 2]>,
}

impl PreparedRequests {
    /// Makes the next [`Self::open_request`] of `sealed` fast, on any thread.
    pub fn prepare_request(&self, keys: &RelayKeys, sealed: &[u8]) {
        let Some(encapsulated_key) = sealed.first_chunk() else { return };
        let Ok(context) = set_up_context(keys, encapsulated_key) else { return };
        let mut generations = self.generations.lock();
        if generations[0].len() >= PREPARED_GENERATION_SIZE {
            generations.swap(0, 1);
            generations[0].clear();
        }
        generations[0].insert(*encapsulated_key, context);
    }

    /// Returns the same as [`open_request`].
    pub fn open_request<T: Message + Default>(
        &self,
        keys: &RelayKeys,
        kind: RequestKind,
        sealed: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<(T, ReplySealer), Rejection> {
        let (encapsulated_key, ciphertext) = sealed.split_first_chunk().ok_or(HpkeError::OpenError)?;
        let prepared = self.generations.lock().iter_mut().find_map(|contexts| contexts.remove(encapsulated_key));
        // A relay that has rotated its key tries the newest first, which is also the prepared one.
        let versions = keys.list_versions().rev().skip(prepared.is_some().into());
        let mut contexts = prepared.into_iter().chain(versions.flat_map(|keys| set_up_context(keys, encapsulated_key)));
        let (plaintext, context) = contexts
            .find_map(|mut context| Some((context.open(ciphertext, &[kind as u8]).ok()?, context)))
            .ok_or(HpkeError::OpenError)?;
        let request = T::decode(Bytes::from(plaintext))?;
        let mut secret = Zeroizing::new([0; 32]);
        context.export(REPLY_EXPORT_CONTEXT, &mut *secret)?;
        let mut salt = [0; SALT_BYTES];
        rng.fill_bytes(&mut salt);
        Ok((request, ReplySealer { cipher: ReplyCipher::new(&secret, &salt), unsent_salt: Some(salt) }))
    }
}

impl From<HpkeError> for Rejection {
    fn from(error: HpkeError) -> Self {
        Self::malformed(format!("sealed request: {error}"))
    }
}

/// The nonce counts replies, so a proxy can neither drop nor reorder one unnoticed.
struct ReplyCipher {
    key: LessSafeKey,
    reply_count: u64,
}

impl ReplyCipher {
    fn new(secret: &[u8; 32], salt: &[u8]) -> Self {
        let key_bytes = Zeroizing::new(hash_parts("selkie reply key v1", &[secret, salt]));
        let key = UnboundKey::new(&CHACHA20_POLY1305, &*key_bytes).expect("a hash has the length of a key");
        Self { key: LessSafeKey::new(key), reply_count: 0 }
    }

    fn take_nonce(&mut self) -> Nonce {
        let mut nonce = [0; NONCE_LEN];
        nonce[..8].copy_from_slice(&self.reply_count.to_le_bytes());
        self.reply_count += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}

/// The plaintext of a reply, which can be sealed for any number of streams.
pub struct EncodedReply(Vec<u8>);

impl From<wire::reply::Body> for EncodedReply {
    fn from(body: wire::reply::Body) -> Self {
        Self(wire::Reply { body: Some(body) }.encode_to_vec())
    }
}

/// The relay's end of a reply stream.
pub struct ReplySealer {
    cipher: ReplyCipher,
    unsent_salt: Option<[u8; SALT_BYTES]>,
}

impl ReplySealer {
    /// Encrypts the next reply.
    pub fn seal_reply(&mut self, body: wire::reply::Body) -> Bytes {
        self.seal_encoded(&body.into())
    }

    /// Encrypts the next reply, which is encoded already.
    pub fn seal_encoded(&mut self, EncodedReply(plaintext): &EncodedReply) -> Bytes {
        let salt = self.unsent_salt.take();
        let salt = salt.as_slice().as_flattened();
        let mut sealed = Vec::with_capacity(salt.len() + plaintext.len() + MAX_TAG_LEN);
        sealed.extend_from_slice(salt);
        sealed.extend_from_slice(plaintext);
        let nonce = self.cipher.take_nonce();
        let tag = self.cipher.key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut sealed[salt.len()..]);
        sealed.extend_from_slice(tag.expect("a reply is far below the AEAD's limit").as_ref());
        sealed.into()
    }
}

/// The phone's end of a reply stream.
pub struct ReplyOpener {
    secret: Zeroizing<[u8; 32]>,
    cipher: Option<ReplyCipher>,
}

impl ReplyOpener {
    /// Decrypts the next reply. After an error the stream is unusable.
    pub fn open_reply(&mut self, mut ciphertext: &[u8]) -> Result<wire::reply::Body, Rejection> {
        let undecryptable = || Rejection::malformed("sealed reply does not decrypt");
        let cipher = match &mut self.cipher {
            Some(cipher) => cipher,
            unset => {
                let salt = ciphertext.split_off(..SALT_BYTES).ok_or_else(undecryptable)?;
                unset.insert(ReplyCipher::new(&self.secret, salt))
            }
        };
        let nonce = cipher.take_nonce();
        let mut buffer = ciphertext.to_vec();
        let length = cipher.key.open_in_place(nonce, Aad::empty(), &mut buffer).map_err(|_| undecryptable())?.len();
        buffer.truncate(length);
        crate::require_field("reply body", wire::Reply::decode(Bytes::from(buffer))?.body)
    }
}

#[cfg(test)]
mod tests {
    use chacha20poly1305::aead::Aead;
    use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
    use rand::SeedableRng;
    use rand::rngs::ChaCha20Rng;

    use super::*;

    #[test]
    fn prepared_request_opens_as_an_unprepared_one_does_and_only_the_newest_are_kept() {
        let (keys, rng) = (RelayKeys::from_seed(&[1; 32]), &mut ChaCha20Rng::seed_from_u64(1));
        let (sealed, _) = seal_request(&keys.sealing_key(), RequestKind::Publish, &vec![7u8; 3], rng).unwrap();
        let (prepared, mut forged) = (PreparedRequests::default(), sealed.to_vec());
        forged[ENCAPSULATED_KEY_BYTES] ^= 1;
        let count_prepared = || prepared.generations.lock().iter().map(HashMap::len).sum::<usize>();
        let mut open =
            |sealed| Some(prepared.open_request::<Vec<u8>>(&keys, RequestKind::Publish, sealed, rng).ok()?.0);
        for (request, expected) in [(&sealed[..], Some(vec![7; 3])), (&forged, None), (&[0; 64], None), (&[], None)] {
            prepared.prepare_request(&keys, request);
            assert_eq!(count_prepared(), usize::from(request.starts_with(&sealed[..ENCAPSULATED_KEY_BYTES])));
            assert_eq!([open(request), open(request)], [expected.clone(), expected]);
            assert_eq!(count_prepared(), 0);
        }
        for index in 0..=2 * PREPARED_GENERATION_SIZE {
            prepared.prepare_request(&keys, &crate::hash_bytes(&index.to_le_bytes()));
        }
        assert_eq!(count_prepared(), PREPARED_GENERATION_SIZE + 1);
    }

    #[test]
    fn relay_opens_requests_to_each_of_its_keys() {
        let [first, second, other] = [1, 2, 3].map(|seed| RelayKeys::from_seed(&[seed; 32]));
        let (keys, rng) = (first.clone().rotate_to(second.clone()), &mut rand::rng());
        for (target, is_own) in [(first, true), (second, true), (other, false)] {
            let (sealed, _) = seal_request(&target.sealing_key(), RequestKind::Tree, &7u32, rng).unwrap();
            let requests = PreparedRequests::default();
            requests.prepare_request(&keys, &sealed);
            // The second round finds nothing prepared.
            for _ in 0..2 {
                let result = requests.open_request::<u32>(&keys, RequestKind::Tree, &sealed, rng);
                assert_eq!(result.ok().map(|(request, _)| request), is_own.then_some(7));
            }
        }
    }

    #[test]
    fn replies_match_another_implementation_of_the_cipher() {
        let (secret, salt) = ([1; 32], [2; SALT_BYTES]);
        let mut sealer = ReplySealer { cipher: ReplyCipher::new(&secret, &salt), unsent_salt: Some(salt) };
        let reference = ChaCha20Poly1305::new(&hash_parts("selkie reply key v1", &[&secret, &salt]).into());
        let reply = EncodedReply(vec![3; 300]);
        for (index, prefix) in [(0, &salt[..]), (1, &[])] {
            let nonce = [index, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
            let expected = reference.encrypt(&nonce.into(), &*reply.0).unwrap();
            assert_eq!(sealer.seal_encoded(&reply), [prefix, &expected].concat());
        }
    }
}
