//! The key under which relays place, index and serve a tag's messages.
//!
//! A channel's tags use all 2^64 values of their first eight bytes, so the bit that marks an inbox is a 65th. A tag has
//! it if its other eight bytes are [`INBOX_SUFFIX`]. No list of prefixes on the wire can set it: a request names an inbox
//! only with an [`InboxSignature`](crate::InboxSignature).

use std::cmp::Ordering;
use std::fmt;

use bytes::Bytes;

use crate::{Rejection, Tag, split_chunks, take_prefix};

const INBOX_SUFFIX: &[u8; 8] = b"inbox v1";

/// The first eight bytes of a tag, which alone decide its stores, and whether it is an inbox's.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct TagPrefix {
    bytes: [u8; Self::BYTES],
    is_inbox: bool,
}

impl TagPrefix {
    /// The encoded length.
    pub const BYTES: usize = 8;

    /// Decodes a wire field that concatenates channels' prefixes.
    pub fn decode_list(bytes: &[u8]) -> Result<Vec<Self>, Rejection> {
        Ok(split_chunks("tag prefix", bytes)?.iter().copied().map(Self::from).collect())
    }

    /// Concatenates the bytes of `prefixes` into one wire field.
    pub fn encode_list(prefixes: impl IntoIterator<Item = Self>) -> Bytes {
        prefixes.into_iter().flat_map(|prefix| prefix.bytes).collect()
    }

    /// The first eight bytes of the tag.
    pub fn as_bytes(&self) -> &[u8; Self::BYTES] {
        &self.bytes
    }

    /// Whether relays serve it only to the inbox's owner.
    pub fn is_inbox(&self) -> bool {
        self.is_inbox
    }

    /// Sets the bit, for a format that keeps it apart from the bytes.
    pub fn with_inbox_bit(self, is_inbox: bool) -> Self {
        Self { is_inbox, ..self }
    }
}

/// Makes a channel's prefix.
impl From<[u8; Self::BYTES]> for TagPrefix {
    fn from(bytes: [u8; Self::BYTES]) -> Self {
        Self { bytes, is_inbox: false }
    }
}

/// The order of the bytes and then of the bit, without a call to `memcmp`.
impl Ord for TagPrefix {
    fn cmp(&self, other: &Self) -> Ordering {
        (u64::from_be_bytes(self.bytes), self.is_inbox).cmp(&(u64::from_be_bytes(other.bytes), other.is_inbox))
    }
}

impl PartialOrd for TagPrefix {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for TagPrefix {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("TagPrefix(redacted)")
    }
}

impl Tag {
    pub(crate) fn for_inbox(prefix_bytes: [u8; TagPrefix::BYTES]) -> Self {
        let mut bytes = [0; Self::BYTES];
        bytes.copy_from_slice([prefix_bytes, *INBOX_SUFFIX].as_flattened());
        bytes.into()
    }

    /// The key under which relays keep the tag's messages.
    pub fn prefix(&self) -> TagPrefix {
        TagPrefix { bytes: take_prefix(self.as_bytes()), is_inbox: self.as_bytes().ends_with(INBOX_SUFFIX) }
    }
}
