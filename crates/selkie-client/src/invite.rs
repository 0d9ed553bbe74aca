//! A channel's secret: its per-epoch tags and its padded encryption.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{KeyInit, XChaCha20Poly1305, XNonce};
use data_encoding::HEXLOWER;
use rand::{CryptoRng, RngExt};
use selkie_protocol::{Epoch, Tag, Timestamp, take_prefix};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::code::{CodeError, decode_code, encode_code};
use crate::{Content, Result};

/// Version 1 holds the secret alone.
const UNDATED_LABEL: &str = "selkie-invite1-";
const DATED_LABEL: &str = "selkie-invite2-";
/// Version 3 holds the secret and its first epoch.
const ROTATED_LABEL: &str = "selkie-invite3-";
const NONCE_BYTES: usize = 24;
const AUTHENTICATOR_BYTES: usize = 16;
pub(crate) const ENCRYPTION_OVERHEAD_BYTES: usize = NONCE_BYTES + AUTHENTICATOR_BYTES;

/// A message's id. The sender draws it, and it travels inside the ciphertext, so every retry has the same one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MessageUid(pub [u8; 16]);

impl fmt::Display for MessageUid {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        HEXLOWER.encode_write(&self.0, formatter)
    }
}

impl fmt::Debug for MessageUid {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "MessageUid({self})")
    }
}

/// When an invite was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct InviteDate {
    /// Where a subscriber starts to read. It comes from a verified time if possible, so that no clock makes it too late.
    pub first_epoch: Epoch,
    /// The epoch by the inviter's clock, which nobody can verify. Whether the channel existed between the two is unknown.
    pub invite_epoch: Epoch,
}

impl InviteDate {
    /// Returns the date of an invite that was made at `clock_time`, and certainly not before `verified_time`.
    pub fn new(verified_time: Option<Timestamp>, clock_time: Timestamp) -> Self {
        // A message that is sent at some time can carry any epoch that validators accept then.
        let first_epoch = verified_time.map_or(Epoch(0), |time| *time.open_epochs().start());
        Self { first_epoch, invite_epoch: clock_time.epoch() }
    }
}

/// The secret of a channel, and the time from which a new subscriber reads. Whoever has it can read and write the
/// channel. Invites to the same channel are equal. `Debug` does not print it.
#[derive(Clone, ZeroizeOnDrop)]
pub struct Invite {
    secret: [u8; 32],
    routing_key: [u8; 32],
    encryption_key: [u8; 32],
    #[zeroize(skip)]
    pub(crate) date: Option<InviteDate>,
    #[zeroize(skip)]
    first_epoch: Option<Epoch>,
}

impl PartialEq for Invite {
    fn eq(&self, other: &Self) -> bool {
        self.secret == other.secret
    }
}

impl Eq for Invite {}

impl Invite {
    /// Draws the secret of a new channel. The invite has no date, like that of [`Self::from_bytes`].
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_bytes(rng.random())
    }

    /// Derives a channel's keys from its `secret`. The invite has no date, so a subscriber reads all that the network
    /// retains, and the time before that is [unknown](crate::Client::list_unknown).
    pub fn from_bytes(secret: [u8; 32]) -> Self {
        Self {
            secret,
            routing_key: blake3::derive_key("selkie channel routing key v1", &secret),
            encryption_key: blake3::derive_key("selkie channel encryption key v1", &secret),
            date: None,
            first_epoch: None,
        }
    }

    /// Declares that the channel has no message from before the network time `time`, so that a subscriber starts there.
    pub fn with_start_time(self, time: Timestamp) -> Self {
        self.with_date(InviteDate::new(Some(time), time))
    }

    /// Declares that the secret replaces a channel's former one from `epoch` on, for
    /// [`Client::apply_rotation`](crate::Client::apply_rotation). Whoever joins with it reads and writes from then on.
    pub fn with_first_epoch(mut self, epoch: Epoch) -> Self {
        let epoch = epoch.min(Epoch(u32::MAX.into()));
        self.first_epoch = Some(epoch);
        self.with_date(InviteDate { first_epoch: epoch, invite_epoch: epoch })
    }

    /// See [`Self::with_first_epoch`].
    pub fn first_epoch(&self) -> Option<Epoch> {
        self.first_epoch
    }

    pub(crate) fn with_date(mut self, date: InviteDate) -> Self {
        self.date = Some(date);
        self
    }

    /// Returns the text to give to a new subscriber, which [`str::parse`] reads.
    pub fn to_code(&self) -> String {
        if let Some(epoch) = self.first_epoch {
            return encode_code(
                ROTATED_LABEL,
                &Zeroizing::new([&self.secret[..], &(epoch.0 as u32).to_le_bytes()].concat()),
            );
        }
        let Some(date) = self.date else { return encode_code(UNDATED_LABEL, &self.secret) };
        let epochs =
            [date.first_epoch, date.invite_epoch].map(|epoch| u32::try_from(epoch.0).unwrap_or(u32::MAX).to_le_bytes());
        encode_code(DATED_LABEL, &Zeroizing::new([&self.secret, epochs.as_flattened()].concat()))
    }

    /// Returns the secret. Copies that the caller makes are not zeroized.
    pub fn expose_secret(&self) -> &[u8; 32] {
        &self.secret
    }

    /// Returns the key that links the channel's tags, so that an audit can check that no relay has it.
    pub fn expose_routing_key(&self) -> &[u8; 32] {
        &self.routing_key
    }

    /// Returns the channel's address in `epoch`.
    pub fn derive_tag(&self, epoch: Epoch) -> Tag {
        let hash = blake3::keyed_hash(&self.routing_key, &epoch.0.to_le_bytes());
        Tag::from(take_prefix(hash.as_bytes()))
    }

    /// Like [`Self::encrypt_content`], for a text alone.
    pub fn encrypt(&self, epoch: Epoch, uid: MessageUid, payload: &[u8]) -> Result<Bytes> {
        self.encrypt_content(epoch, &Content::from_text(uid, payload))
    }

    /// Pads `content` to its size class and encrypts it.
    ///
    /// The nonce is a keyed hash of the epoch and the plaintext. A retry in the same epoch therefore has the same bytes
    /// and reveals no second share, and a retry in another epoch has no bytes in common with it.
    pub fn encrypt_content(&self, epoch: Epoch, content: &Content) -> Result<Bytes> {
        self.encrypt_with_mark(epoch, content, None)
    }

    /// Like [`Self::encrypt_content`]. With an `author_key`, the nonce depends on that too, which [`Self::has_mark`] detects.
    pub(crate) fn encrypt_with_mark(
        &self,
        epoch: Epoch,
        content: &Content,
        author_key: Option<&[u8; 32]>,
    ) -> Result<Bytes> {
        let (plaintext, aad) = (content.encode(epoch)?, epoch.0.to_le_bytes());
        let nonce = self.derive_nonce(epoch, &plaintext);
        let nonce = author_key.map_or(nonce, |key| mark_nonce(&nonce, key));
        let ciphertext = self.create_cipher().encrypt(&nonce, Payload { msg: &plaintext, aad: &aad });
        Ok([&nonce[..], &ciphertext.expect("a size class is far below the AEAD's limit")].concat().into())
    }

    /// Whether `ciphertext`, which has `content`, was encrypted with one of `author_keys`.
    pub(crate) fn has_mark(
        &self,
        epoch: Epoch,
        content: &Content,
        ciphertext: &[u8],
        author_keys: &[[u8; 32]],
    ) -> bool {
        content.encode(epoch).is_ok_and(|plaintext| {
            let nonce = self.derive_nonce(epoch, &plaintext);
            author_keys.iter().any(|key| ciphertext.starts_with(&mark_nonce(&nonce, key)))
        })
    }

    fn derive_nonce(&self, epoch: Epoch, plaintext: &[u8]) -> XNonce {
        let mut nonce = XNonce::default();
        let mut hasher = blake3::Hasher::new_derive_key("selkie channel nonce v1");
        hasher.update(&self.secret).update(&epoch.0.to_le_bytes()).update(plaintext).finalize_xof().fill(&mut nonce);
        nonce
    }

    /// Returns the uid and payload of the text that [`Self::decrypt_content`] finds.
    pub fn decrypt(&self, epoch: Epoch, ciphertext: &[u8]) -> Option<(MessageUid, Vec<u8>)> {
        self.decrypt_content(epoch, ciphertext)?.text
    }

    /// Returns `None` unless `ciphertext` was encrypted for this channel and `epoch`, and is well-formed.
    pub fn decrypt_content(&self, epoch: Epoch, ciphertext: &[u8]) -> Option<Content> {
        let (nonce, msg) = ciphertext.split_first_chunk::<NONCE_BYTES>()?;
        let plaintext =
            self.create_cipher().decrypt(nonce.into(), Payload { msg, aad: &epoch.0.to_le_bytes() }).ok()?;
        Content::decode(epoch, &plaintext)
    }

    fn create_cipher(&self) -> XChaCha20Poly1305 {
        XChaCha20Poly1305::new((&self.encryption_key).into())
    }
}

fn mark_nonce(nonce: &XNonce, author_key: &[u8; 32]) -> XNonce {
    let mut marked = XNonce::default();
    blake3::Hasher::new_derive_key("selkie author mark v1")
        .update(author_key)
        .update(nonce)
        .finalize_xof()
        .fill(&mut marked);
    marked
}

impl FromStr for Invite {
    type Err = CodeError;

    /// Reads the result of [`Invite::to_code`], ignoring spaces, line breaks and letter case.
    fn from_str(code: &str) -> Result<Self, CodeError> {
        let decode_secret = |secret: &[u8]| secret.try_into().map(Self::from_bytes).map_err(|_| CodeError::Malformed);
        match decode_code(ROTATED_LABEL, code) {
            Err(CodeError::WrongLabel { .. }) => {}
            result => {
                let content = result?;
                let (secret, epoch) = content.split_last_chunk().ok_or(CodeError::Malformed)?;
                return Ok(decode_secret(secret)?.with_first_epoch(Epoch(u32::from_le_bytes(*epoch).into())));
            }
        }
        let content = match decode_code(UNDATED_LABEL, code) {
            Err(CodeError::WrongLabel { .. }) => decode_code(DATED_LABEL, code)?,
            result => return decode_secret(&result?),
        };
        let (secret, epochs) = content.split_last_chunk::<8>().ok_or(CodeError::Malformed)?;
        let [first_epoch, invite_epoch] =
            [0, 1].map(|index| Epoch(u32::from_le_bytes(epochs.as_chunks().0[index]).into()));
        Ok(decode_secret(secret)?.with_date(InviteDate { first_epoch, invite_epoch }))
    }
}

impl fmt::Debug for Invite {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Invite(redacted)")
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::{MAX_PAYLOAD_BYTES, PAYLOAD_OVERHEAD_BYTES, RejectionCode, SIZE_CLASSES};

    use super::*;
    use crate::Error;

    const EPOCH: Epoch = Epoch(912);
    const UID: MessageUid = MessageUid([3; 16]);

    #[test]
    fn ciphertext_length_shows_only_the_size_class() {
        let invite = Invite::from_bytes([1; 32]);
        for (smallest, largest) in [0, 257, 1025, 4097, 16_385].into_iter().zip(SIZE_CLASSES) {
            for length in [smallest, largest] {
                let ciphertext = invite.encrypt(EPOCH, UID, &vec![9; length]).unwrap();
                assert_eq!(ciphertext.len(), largest + PAYLOAD_OVERHEAD_BYTES);
                assert_eq!(invite.decrypt(EPOCH, &ciphertext), Some((UID, vec![9; length])));
            }
        }
        let result = invite.encrypt(EPOCH, UID, &vec![9; MAX_PAYLOAD_BYTES + 1]);
        assert!(matches!(result, Err(Error::Refused(rejection)) if rejection.code == RejectionCode::PayloadTooLarge));
    }

    #[test]
    fn retry_repeats_its_bytes_only_within_an_epoch() {
        let invite = Invite::from_bytes([1; 32]);
        let [first, same_epoch, next_epoch] =
            [EPOCH, EPOCH, EPOCH.next()].map(|epoch| invite.encrypt(epoch, UID, b"hello").unwrap());
        assert_eq!(first, same_epoch);
        assert!(first.windows(4).all(|window| next_epoch.windows(4).all(|other| window != other)));
        assert_ne!(invite.derive_tag(EPOCH).prefix(), invite.derive_tag(EPOCH.next()).prefix());
    }

    #[test]
    fn version_1_fixtures_are_reproduced() {
        let invite: Invite = include_str!("../tests/fixtures/invite-v1.txt").parse().unwrap();
        assert_eq!(invite, Invite::from_bytes([2; 32]));
        let ciphertext = invite.encrypt(EPOCH, UID, b"hello").unwrap();
        let [tag, ciphertext] =
            [&invite.derive_tag(EPOCH).as_bytes()[..], &ciphertext].map(|bytes| HEXLOWER.encode(bytes));
        assert_eq!(format!("{tag}\n{ciphertext}\n"), include_str!("../tests/fixtures/tag-and-ciphertext-v1.hex"));
    }

    #[test]
    fn version_2_fixture_round_trips_with_its_date() {
        let code = include_str!("../tests/fixtures/invite-v2.txt");
        let date = InviteDate { first_epoch: EPOCH, invite_epoch: EPOCH.next() };
        assert_eq!(Invite::from_bytes([2; 32]).with_date(date).to_code(), code.trim());
        let invite: Invite = code.parse().unwrap();
        assert_eq!((invite.expose_secret(), invite.date), (&[2; 32], Some(date)));
        for content in [&[2; 32][..], &[2; 41]] {
            assert_eq!(encode_code(DATED_LABEL, content).parse::<Invite>(), Err(CodeError::Malformed));
        }
    }

    #[test]
    fn version_3_fixture_round_trips_with_its_first_epoch() {
        let code = include_str!("../tests/fixtures/invite-v3.txt");
        assert_eq!(Invite::from_bytes([2; 32]).with_first_epoch(EPOCH).to_code(), code.trim());
        let invite: Invite = code.parse().unwrap();
        assert_eq!((invite.expose_secret(), invite.first_epoch()), (&[2; 32], Some(EPOCH)));
        assert_eq!(encode_code(ROTATED_LABEL, &[2; 37]).parse::<Invite>(), Err(CodeError::Malformed));
    }

    #[test]
    fn decryption_refuses_another_channel_epoch_or_content() {
        let invite = Invite::from_bytes([1; 32]);
        let mut ciphertext = invite.encrypt(EPOCH, UID, b"hello").unwrap().to_vec();
        assert_eq!(Invite::from_bytes([2; 32]).decrypt(EPOCH, &ciphertext), None);
        assert_eq!(invite.decrypt(EPOCH.next(), &ciphertext), None);
        assert_eq!(invite.decrypt(EPOCH, &ciphertext[..10]), None);
        ciphertext[100] ^= 1;
        assert_eq!(invite.decrypt(EPOCH, &ciphertext), None);
    }
}
