//! A member's keys, and the code that copies them to another device.

use prost::Message;
use rand::CryptoRng;
use selkie_protocol::{Epoch, Timestamp, hash_parts, take_prefix};
use selkie_rln::IdentitySecret;
use selkie_voucher::OwnerKey;
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::attachment::descriptor::find_signed_prefix;
use crate::code::{CodeError, decode_code, encode_code};
use crate::device_state::DeviceState;
use crate::store::{ExportedChannel, ExportedContacts, ExportedPushChat};
use crate::{Invite, MessageUid};

const BACKUP_LABEL: &str = "selkie-identity2-";
/// A client that reads only this version would send without reservations. Its fields are a subset.
const VERSION_1_LABEL: &str = "selkie-identity1-";

/// A member's two secrets. `Debug` prints neither.
#[derive(Clone, Debug)]
pub struct Identity {
    /// Proves membership. Slashing makes it public.
    pub secret: IdentitySecret,
    /// Owns the stake: it signs the registration, the withdrawal and the refund request.
    pub owner_key: OwnerKey,
}

impl Identity {
    /// Draws both secrets.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self { secret: IdentitySecret::generate(rng), owner_key: OwnerKey::generate(rng) }
    }

    /// Returns the channel through which the member's devices exchange contacts and sent texts. The identity that a refund
    /// pays for keeps its predecessor's, if that had a second device.
    pub fn derive_device_channel(&self) -> Invite {
        Invite::from_bytes(blake3::derive_key("selkie device channel v1", self.owner_key.expose_seed()))
    }

    /// Derives the identity that a refund pays for, so that an interrupted claim repeats with the same keys. Only the
    /// owner key's secret seed links the two.
    pub(crate) fn derive_successor(&self) -> Self {
        let derive_key = |context| Zeroizing::new(blake3::derive_key(context, self.owner_key.expose_seed()));
        let mut secret = derive_key("selkie successor secret v1");
        // Below 2^254, and so below the field's modulus.
        secret[31] &= 0x3f;
        Self {
            secret: IdentitySecret::from_bytes(&*secret).expect("the value is below the modulus"),
            owner_key: OwnerKey::from_seed(&derive_key("selkie successor owner key v1")),
        }
    }
}

/// Returns the key of [`derive_uid`].
pub(crate) fn derive_uid_key(owner_seed: &[u8; 32]) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(blake3::derive_key("selkie message uid v1", owner_seed))
}

/// Returns the id of a message: the first half of `nonce`, and a MAC by which each device of this member recognizes
/// the message. To everyone else it is random, also after a slashing.
pub(crate) fn derive_uid(key: &[u8; 32], nonce: [u8; 16], invite: &Invite, payload: &[u8]) -> MessageUid {
    match find_signed_prefix(payload) {
        Some(prefix) => derive_attachment_uid(key, nonce, invite, prefix),
        None => compute_uid(key, nonce, invite, payload),
    }
}

/// Returns what [`derive_uid`] will for a file's descriptor, of which only the `prefix` exists before the upload.
pub(crate) fn derive_attachment_uid(key: &[u8; 32], nonce: [u8; 16], invite: &Invite, prefix: &[u8]) -> MessageUid {
    compute_uid(&Zeroizing::new(blake3::derive_key("selkie attachment uid v1", key)), nonce, invite, prefix)
}

/// Returns the number of the first text of the burst `burst_uid` in `epoch`. Nobody else can relate those of two epochs.
pub(crate) fn derive_burst_start(owner_seed: &[u8; 32], burst_uid: MessageUid, epoch: Epoch) -> u16 {
    let hash = hash_parts("selkie burst start v1", &[owner_seed, &burst_uid.0, &epoch.0.to_le_bytes()]);
    u16::from_le_bytes(take_prefix(&hash))
}

fn compute_uid(key: &[u8; 32], mut nonce: [u8; 16], invite: &Invite, payload: &[u8]) -> MessageUid {
    let (prefix, mac) = nonce.split_at_mut(8);
    blake3::Hasher::new_keyed(key)
        .update(prefix)
        .update(invite.expose_secret())
        .update(payload)
        .finalize_xof()
        .fill(mac);
    MessageUid(nonce)
}

/// What [`Client::export_identity`](crate::Client::export_identity) saves.
pub(crate) struct Backup {
    pub network_id: [u8; 32],
    pub identity: Identity,
    pub state: DeviceState,
    pub leaf_index: u32,
    pub included_height: Option<u64>,
    /// Of the chain in which `included_height` counts.
    pub restore_time: Timestamp,
    pub channels: Zeroizing<Vec<ExportedChannel>>,
    /// Missing in the codes of releases before 0.4.0.
    pub contacts: Zeroizing<Option<ExportedContacts>>,
    pub push_chats: Zeroizing<Vec<ExportedPushChat>>,
    /// With it, the member registers again after a restore of the registry.
    pub voucher_signature: Option<Vec<u8>>,
    /// See [`Store::load_former_uid_keys`](crate::Store::load_former_uid_keys).
    pub former_uid_keys: Zeroizing<Vec<u8>>,
}

#[derive(Message, ZeroizeOnDrop)]
#[prost(skip_debug)]
struct EncodedBackup {
    #[prost(bytes, tag = "1")]
    network_id: Vec<u8>,
    #[prost(bytes, tag = "2")]
    secret: Vec<u8>,
    #[prost(bytes, tag = "3")]
    owner_seed: Vec<u8>,
    #[prost(uint32, tag = "4")]
    leaf_index: u32,
    #[prost(uint64, optional, tag = "5")]
    included_height: Option<u64>,
    #[prost(message, repeated, tag = "6")]
    channels: Vec<ExportedChannel>,
    #[prost(bytes, optional, tag = "7")]
    voucher_signature: Option<Vec<u8>>,
    // Tag 8 is reserved.
    #[prost(uint64, tag = "9")]
    restore_time_ms: u64,
    /// Missing in version 1, whose member counts as active.
    #[prost(string, optional, tag = "10")]
    state: Option<String>,
    #[prost(uint64, optional, tag = "11")]
    refund_time_ms: Option<u64>,
    #[prost(bytes, tag = "12")]
    former_uid_keys: Vec<u8>,
    #[prost(message, optional, tag = "13")]
    contacts: Option<ExportedContacts>,
    #[prost(message, repeated, tag = "20")]
    push_chats: Vec<ExportedPushChat>,
}

impl Backup {
    pub fn to_code(&self) -> String {
        let (state, refund_time_ms) = self.state.to_parts();
        let encoded = EncodedBackup {
            network_id: self.network_id.to_vec(),
            secret: self.identity.secret.expose_bytes().to_vec(),
            owner_seed: self.identity.owner_key.expose_seed().to_vec(),
            leaf_index: self.leaf_index,
            included_height: self.included_height,
            restore_time_ms: self.restore_time.0,
            channels: self.channels.to_vec(),
            contacts: (*self.contacts).clone(),
            push_chats: self.push_chats.to_vec(),
            voucher_signature: self.voucher_signature.clone(),
            former_uid_keys: self.former_uid_keys.to_vec(),
            state: Some(state.into()),
            refund_time_ms,
        };
        encode_code(BACKUP_LABEL, &Zeroizing::new(encoded.encode_to_vec()))
    }

    pub fn from_code(code: &str) -> Result<Self, CodeError> {
        let content = match decode_code(VERSION_1_LABEL, code) {
            Err(CodeError::WrongLabel { .. }) => decode_code(BACKUP_LABEL, code)?,
            result => result?,
        };
        let encoded = EncodedBackup::decode(content.as_slice()).map_err(|_| CodeError::Malformed)?;
        let state = DeviceState::from_parts(encoded.state.as_deref().unwrap_or("active"), encoded.refund_time_ms);
        let to_key = |bytes: &[u8]| <[u8; 32]>::try_from(bytes).map_err(|_| CodeError::Malformed);
        Ok(Self {
            network_id: to_key(&encoded.network_id)?,
            identity: Identity {
                secret: IdentitySecret::from_bytes(&encoded.secret).map_err(|_| CodeError::Malformed)?,
                owner_key: OwnerKey::from_seed(&to_key(&encoded.owner_seed)?),
            },
            leaf_index: encoded.leaf_index,
            included_height: encoded.included_height,
            restore_time: Timestamp(encoded.restore_time_ms),
            channels: encoded.channels.clone().into(),
            contacts: encoded.contacts.clone().into(),
            push_chats: encoded.push_chats.clone().into(),
            voucher_signature: encoded.voucher_signature.clone(),
            former_uid_keys: encoded.former_uid_keys.clone().into(),
            state: state.filter(|&state| state != DeviceState::Unregistered).ok_or(CodeError::Malformed)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn version_1_fixture_is_read_and_written_as_a_version_that_old_clients_refuse() {
        let code = include_str!("../tests/fixtures/identity-v1.txt");
        let backup = Backup::from_code(code).unwrap();
        assert_eq!(backup.identity.secret.expose_bytes(), &[4; 32]);
        assert_eq!(backup.identity.owner_key.expose_seed(), &[5; 32]);
        assert_eq!((backup.network_id, backup.leaf_index, backup.included_height), ([9; 32], 1234, Some(56)));
        let channels = Vec::from_iter(backup.channels.iter().map(|channel| (&channel.name[..], &channel.secret[..])));
        assert_eq!(channels, [("friends", &[2; 32][..])]);
        let new_code = backup.to_code();
        assert!(matches!(decode_code(VERSION_1_LABEL, &new_code), Err(CodeError::WrongLabel { .. })));
        assert_eq!(Backup::from_code(&new_code).unwrap().to_code(), new_code);
    }
}
