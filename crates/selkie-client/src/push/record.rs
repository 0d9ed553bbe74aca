//! The signed statement of how to wake one device from one chat.
//!
//! In a group, only the device can replace or withdraw its record, and any member can repeat it for those who join later.

use bytes::{Buf, BufMut};
use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use selkie_protocol::push::PushAddress;
use selkie_protocol::{Epoch, Hash, Timestamp, hash_parts, take_prefix};
use zeroize::Zeroizing;

use crate::ItemKind;

/// An item of this kind is a sequence of records.
pub const RECORD_KIND: ItemKind = ItemKind(2);
pub const RECORD_BYTES: usize = SIGNED_BYTES + Signature::BYTE_SIZE;
const SIGNED_BYTES: usize = 32 + 8 + 4 + MEMBER_TAG_BYTES + PushAddress::BYTES;
const MEMBER_TAG_BYTES: usize = 8;

/// A record whose signature is unchecked until [`Self::is_authentic`].
#[derive(Clone)]
pub struct Record(pub [u8; RECORD_BYTES]);

/// What a record states.
#[derive(Clone, Copy)]
pub struct Statement {
    /// Of two records with one key, the later holds.
    pub time: Timestamp,
    /// The device has not read the chat before this epoch, so it lacks the records that were last sent before it.
    pub first_epoch: Epoch,
    /// `None` if the device is not to be woken.
    pub address: Option<PushAddress>,
}

impl Record {
    /// Signs `statement` with the key that the device's `seed` gives in the chat of `chat_secret`. The member's other devices
    /// recognize the record by `uid_key`.
    pub fn sign(seed: &[u8; 32], chat_secret: &[u8; 32], uid_key: &[u8; 32], statement: Statement) -> Self {
        let key = derive_signing_key(seed, chat_secret);
        let mut bytes = key.verifying_key().as_bytes().to_vec();
        bytes.put_u64_le(statement.time.0);
        bytes.put_u32_le(statement.first_epoch.0 as u32);
        bytes.put_slice(&compute_member_tag(uid_key, key.verifying_key().as_bytes()));
        bytes.put_slice(&statement.address.map_or([0; PushAddress::BYTES], |address| address.to_bytes()));
        bytes.extend(key.sign(&compute_digest(&bytes)).to_bytes());
        Self(bytes.try_into().expect("the fields have RECORD_BYTES bytes"))
    }

    /// The device's public key in this chat.
    pub fn key(&self) -> [u8; 32] {
        take_prefix(&self.0)
    }

    pub fn read_statement(&self) -> Statement {
        let mut fields = &self.0[32..SIGNED_BYTES];
        let (time, first_epoch) = (Timestamp(fields.get_u64_le()), Epoch(fields.get_u32_le().into()));
        let address = Some(&fields[MEMBER_TAG_BYTES..]).filter(|bytes| *bytes != [0; PushAddress::BYTES]);
        Statement { time, first_epoch, address: address.and_then(|bytes| PushAddress::from_bytes(bytes).ok()) }
    }

    pub fn is_authentic(&self) -> bool {
        let (signed, signature) = self.0.split_at(SIGNED_BYTES);
        let verify =
            || VerifyingKey::from_bytes(&self.key())?.verify_strict(&compute_digest(signed), &signature.try_into()?);
        verify().is_ok()
    }

    /// Whether a device of the member with `uid_key` has signed it.
    pub fn is_of_member(&self, uid_key: &[u8; 32]) -> bool {
        self.0[..SIGNED_BYTES - PushAddress::BYTES].ends_with(&compute_member_tag(uid_key, &self.key()))
    }
}

/// Returns the [`Record::key`] of the records that `seed` signs in the chat of `chat_secret`.
pub fn derive_key(seed: &[u8; 32], chat_secret: &[u8; 32]) -> [u8; 32] {
    derive_signing_key(seed, chat_secret).verifying_key().to_bytes()
}

fn derive_signing_key(seed: &[u8; 32], chat_secret: &[u8; 32]) -> SigningKey {
    SigningKey::from_bytes(&Zeroizing::new(hash_parts("selkie push record key v1", &[seed, chat_secret])))
}

fn compute_digest(signed: &[u8]) -> Hash {
    hash_parts("selkie push record v1", &[signed])
}

fn compute_member_tag(uid_key: &[u8; 32], key: &[u8; 32]) -> [u8; MEMBER_TAG_BYTES] {
    take_prefix(&hash_parts("selkie push member tag v1", &[uid_key, key]))
}
