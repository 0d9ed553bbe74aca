//! The payload of a message with a file.
//!
//! | Bytes | Field |
//! |---|---|
//! | 16 | [`MAGIC`], which ends with the version |
//! | A varint length, and that many | The *header*, which is fixed when the file is queued |
//! | The rest but 64 | The parts' locations |
//! | 64 | The signature of all that, under a key of this file alone that the header names |
//!
//! The header stands for the payload in the message's id and among duplicates, because the id precedes the locations, and a
//! copy of the home uploads to others. The signature keeps other writers of the chat from replacing the locations.

use std::collections::BTreeSet;
use std::fmt;

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use prost::Message;
use selkie_protocol::{Epoch, Hash, Part, PartLayout, PartName, RelayId};

use super::coding::{FileKey, count_part_bytes};
use super::file_name::sanitize_file_name;
use super::{MAX_ATTACHMENT_BYTES, count_content_bytes, count_parts};

/// The most bytes of a file's caption and thumbnail together.
pub const MAX_PREVIEW_BYTES: usize = 40 << 10;
pub const DEFAULT_MEDIA_TYPE: &str = "application/octet-stream";
const MAX_MEDIA_TYPE_BYTES: usize = 255;
/// It is no valid UTF-8, so no text starts with it.
const MAGIC: &[u8; 16] = b"\xff\x00selkie-file\xc0\x9e\x01";

#[derive(Clone, Message)]
#[prost(skip_debug)]
pub struct Header {
    #[prost(bytes, tag = "1")]
    pub key: Vec<u8>,
    #[prost(bytes, tag = "2")]
    pub verifying_key: Vec<u8>,
    #[prost(uint64, tag = "3")]
    pub byte_count: u64,
    /// See [`super::hash_file`].
    #[prost(bytes, tag = "4")]
    pub file_hash: Vec<u8>,
    #[prost(string, tag = "5")]
    pub file_name: String,
    #[prost(string, tag = "6")]
    pub media_type: String,
    #[prost(string, tag = "7")]
    pub caption: String,
    #[prost(bytes, tag = "8")]
    pub thumbnail: Vec<u8>,
}

impl Header {
    /// Returns the start of a descriptor.
    pub fn encode_prefix(&self) -> Vec<u8> {
        [MAGIC, &self.encode_length_delimited_to_vec()[..]].concat()
    }

    /// Returns the header at the start of `payload`, and the bytes after it.
    pub fn decode_prefix(payload: &[u8]) -> Option<(Self, &[u8])> {
        let mut rest = payload.strip_prefix(MAGIC)?;
        Some((Self::decode_length_delimited(&mut rest).ok()?, rest))
    }

    pub fn get_key(&self) -> Option<FileKey> {
        self.key[..].try_into().ok().map(FileKey)
    }
}

/// Where the shards of a part are.
#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
pub struct PartLocation {
    #[prost(uint32, tag = "1")]
    epoch: u32,
    #[prost(bytes, tag = "2")]
    name: Vec<u8>,
    #[prost(uint32, repeated, tag = "3")]
    store_ids: Vec<u32>,
}

impl PartLocation {
    pub fn new(part: &Part, store_ids: &[RelayId]) -> Self {
        let store_ids = store_ids.iter().map(|store_id| store_id.0).collect();
        Self { epoch: u32::try_from(part.epoch.0).unwrap_or(u32::MAX), name: part.name.0.into(), store_ids }
    }

    pub fn get_epoch(&self) -> Epoch {
        Epoch(self.epoch.into())
    }

    pub fn list_stores(&self) -> impl Iterator<Item = RelayId> + Clone {
        self.store_ids.iter().copied().map(RelayId)
    }

    /// Whether some relay stores parts of two epochs among `locations`.
    pub fn has_shared_store<'a>(locations: impl Iterator<Item = &'a Self>) -> bool {
        let pairs = locations.flat_map(|location| location.list_stores().map(|store_id| (store_id, location.epoch)));
        let pairs = BTreeSet::from_iter(pairs);
        pairs.len() > BTreeSet::from_iter(pairs.iter().map(|(store_id, _)| store_id)).len()
    }

    /// Returns `None` if the location is malformed.
    fn to_part(&self, content_bytes: usize) -> Option<Part> {
        let layout = PartLayout::new(self.store_ids.len(), count_part_bytes(content_bytes)).ok()?;
        let has_distinct_stores = BTreeSet::from_iter(self.list_stores()).len() == self.store_ids.len();
        has_distinct_stores.then_some(Part {
            epoch: self.get_epoch(),
            layout,
            name: PartName::from_bytes(&self.name).ok()?,
        })
    }
}

#[derive(Message)]
#[prost(skip_debug)]
struct Locations {
    #[prost(message, repeated, tag = "1")]
    parts: Vec<PartLocation>,
}

/// Returns the descriptor that starts with `prefix`, the result of [`Header::encode_prefix`].
pub fn encode_descriptor(prefix: &[u8], parts: Vec<PartLocation>, signing_key: &SigningKey) -> Vec<u8> {
    let mut payload = [prefix, &Locations { parts }.encode_to_vec()].concat();
    payload.extend(signing_key.sign(&payload).to_bytes());
    payload
}

/// Returns the prefix with the header if `payload` is a descriptor with a valid signature.
pub fn find_signed_prefix(payload: &[u8]) -> Option<&[u8]> {
    let (signed, signature) = payload.split_last_chunk()?;
    let (header, locations) = Header::decode_prefix(signed)?;
    let key = VerifyingKey::try_from(&header.verifying_key[..]).ok()?;
    key.verify_strict(signed, &Signature::from_bytes(signature)).ok()?;
    Some(&signed[..signed.len() - locations.len()])
}

/// Whether `media_type` has the form `type/subtype`, in printable ASCII.
pub fn is_media_type(media_type: &str) -> bool {
    let is_printable = media_type.bytes().all(|byte| byte == b' ' || byte.is_ascii_graphic());
    is_printable && media_type.contains('/') && media_type.len() <= MAX_MEDIA_TYPE_BYTES
}

/// The file that a message carries. Its sender has chosen every field. `Debug` prints only the size.
#[derive(Clone)]
pub struct Attachment {
    /// One path component without control characters or a leading dot, whatever the sender wrote.
    pub file_name: String,
    /// Such as `image/jpeg`, in printable ASCII. Nothing checks that the content has this type.
    pub media_type: String,
    /// Empty if there is none.
    pub caption: String,
    /// Empty if there is none.
    pub thumbnail: Vec<u8>,
    /// The file's size.
    pub byte_count: u64,
    pub(crate) key: FileKey,
    pub(crate) file_hash: Hash,
    pub(crate) parts: Vec<(Part, PartLocation)>,
    pub(crate) payload: Vec<u8>,
}

impl Attachment {
    /// Returns the file of a message or history entry, or `None` if `payload` is an ordinary one. Sending the same payload to
    /// another chat forwards the file, which still expires three days after its upload.
    pub fn from_payload(payload: &[u8]) -> Option<Self> {
        find_signed_prefix(payload)?;
        let (header, locations) = Header::decode_prefix(&payload[..payload.len() - Signature::BYTE_SIZE])?;
        let (locations, byte_count) = (Locations::decode(locations).ok()?.parts, header.byte_count);
        if byte_count > MAX_ATTACHMENT_BYTES || locations.len() != count_parts(byte_count) {
            return None;
        }
        let parts = (locations.into_iter().enumerate())
            .map(|(index, location)| Some((location.to_part(count_content_bytes(byte_count, index))?, location)));
        Some(Self {
            key: header.get_key()?,
            file_hash: header.file_hash.try_into().ok()?,
            file_name: sanitize_file_name(&header.file_name),
            media_type: if is_media_type(&header.media_type) { header.media_type } else { DEFAULT_MEDIA_TYPE.into() },
            caption: header.caption,
            thumbnail: header.thumbnail,
            byte_count,
            parts: parts.collect::<Option<_>>()?,
            payload: payload.into(),
        })
    }

    /// Returns each part with the relays that store its shards, so that an audit can check those.
    pub fn list_parts(&self) -> impl Iterator<Item = (&Part, Vec<RelayId>)> {
        self.parts.iter().map(|(part, location)| (part, location.list_stores().collect()))
    }
}

impl fmt::Debug for Attachment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Attachment").field("byte_count", &self.byte_count).finish_non_exhaustive()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use selkie_protocol::MAX_PAYLOAD_BYTES;

    use super::*;
    use crate::attachment::file_name::MAX_FILE_NAME_BYTES;

    /// Returns a descriptor whose header and locations `edit` has changed before the signing.
    pub fn build_descriptor(byte_count: u64, edit: impl FnOnce(&mut Header, &mut Vec<PartLocation>)) -> Vec<u8> {
        let signing_key = SigningKey::from_bytes(&[1; 32]);
        let verifying_key = signing_key.verifying_key().to_bytes().into();
        let mut header =
            Header { key: vec![2; 32], verifying_key, byte_count, file_hash: vec![3; 32], ..Header::default() };
        let store_ids = (0..10).map(|index| u32::MAX - index).collect();
        let mut parts = vec![PartLocation { epoch: u32::MAX, name: vec![4; 32], store_ids }; count_parts(byte_count)];
        edit(&mut header, &mut parts);
        encode_descriptor(&header.encode_prefix(), parts, &signing_key)
    }

    #[test]
    fn largest_descriptor_fits_a_message() {
        let payload = build_descriptor(MAX_ATTACHMENT_BYTES, |header, _| {
            (header.caption, header.thumbnail) = ("c".repeat(20_000), vec![5; MAX_PREVIEW_BYTES - 20_000]);
            (header.file_name, header.media_type) = ("n".repeat(MAX_FILE_NAME_BYTES), "/".repeat(MAX_MEDIA_TYPE_BYTES));
        });
        // A text to a contact may need room for an introduction.
        assert!(payload.len() + 1024 < MAX_PAYLOAD_BYTES, "{}", payload.len());
        assert_eq!(Attachment::from_payload(&payload).unwrap().parts.len(), 201);
    }

    #[test]
    fn malformed_descriptors_are_ordinary_payloads() {
        let edits: [fn(&mut Header, &mut Vec<PartLocation>); 7] = [
            |header, _| header.key.clear(),
            |header, _| header.byte_count = u64::MAX,
            |header, _| header.verifying_key[0] ^= 1,
            |_, parts| _ = parts.pop(),
            |_, parts| parts[0].name.push(0),
            |_, parts| parts[0].store_ids.push(0),
            |_, parts| parts[1].store_ids[0] = parts[1].store_ids[1],
        ];
        for (index, edit) in edits.into_iter().enumerate() {
            assert!(Attachment::from_payload(&build_descriptor(600_000, edit)).is_none(), "edit {index}");
        }
        let valid = build_descriptor(600_000, |_, _| ());
        assert!(Attachment::from_payload(&valid).is_some());
        for index in 0..valid.len() {
            let mut changed = valid.clone();
            changed[index] ^= 1;
            assert!(find_signed_prefix(&changed).is_none() && find_signed_prefix(&valid[..index]).is_none());
        }
    }

    #[test]
    fn hostile_name_and_media_type_are_replaced() {
        let payload = build_descriptor(1, |header, _| {
            (header.file_name, header.media_type) = ("../../.ssh/config".into(), "a/\x1b[2J".into());
        });
        let attachment = Attachment::from_payload(&payload).unwrap();
        assert_eq!((&*attachment.file_name, &*attachment.media_type), ("config", DEFAULT_MEDIA_TYPE));
    }
}
