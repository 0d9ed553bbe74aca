//! A store's reference to one message, as it appears in indexes and on the wire.

use bytes::Bytes;
use prost::Message;
use selkie_protocol::{
    CertifiedMessage, Epoch, MessageId, Rejection, Roster, SignatureChecker, TagPrefix, split_chunks, take_prefix, wire,
};
use selkie_storage::Location;

/// The most entries in one announcement or listing: 256 KiB.
pub(crate) const MAX_PAGE_ENTRIES: usize = 8192;
/// A frame of messages ends with the one that takes it past this size.
pub(crate) const MAX_PAGE_BYTES: usize = 256 * 1024;
/// The most entries in one `FetchMessages`.
pub(crate) const MAX_FETCH_ENTRIES: usize = 256;

/// The bit of an encoded location that completes the prefix.
const INBOX_BIT: u64 = 1 << 63;

/// Entries sort by prefix and then in the order of the log, and so do their encodings.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Entry {
    pub prefix: TagPrefix,
    pub location: Location,
    pub id: MessageId,
}

impl Entry {
    pub const BYTES: usize = 32;

    /// The smallest entry of `prefix` at or after `location`.
    pub fn make_lower_bound(prefix: TagPrefix, location: Location) -> Self {
        Self { prefix, location, id: [0; MessageId::BYTES].into() }
    }

    /// The start of the id. Matching another member's message in it would take about 2^64 hashes.
    pub fn get_short_id(&self) -> u64 {
        u64::from_le_bytes(std::array::from_fn(|index| self.id.as_bytes()[index]))
    }

    pub fn encode(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..8].copy_from_slice(self.prefix.as_bytes());
        let inbox_bit = if self.prefix.is_inbox() { INBOX_BIT } else { 0 };
        bytes[8..16].copy_from_slice(&(inbox_bit | self.location.0.min(INBOX_BIT - 1)).to_be_bytes());
        bytes[16..].copy_from_slice(self.id.as_bytes());
        bytes
    }

    pub fn decode(bytes: &[u8; Self::BYTES]) -> Self {
        let location = u64::from_be_bytes(std::array::from_fn(|index| bytes[8 + index]));
        Self {
            prefix: TagPrefix::from(take_prefix(bytes)).with_inbox_bit(location & INBOX_BIT != 0),
            location: Location(location & !INBOX_BIT),
            id: std::array::from_fn(|index| bytes[16 + index]).into(),
        }
    }

    pub fn encode_list<'a>(entries: impl IntoIterator<Item = &'a Self>) -> Bytes {
        entries.into_iter().map(Self::encode).collect::<Vec<_>>().into_flattened().into()
    }

    /// Decodes a wire field of at most `max_count` entries.
    pub fn decode_list(bytes: &[u8], max_count: usize) -> Result<Vec<Self>, Rejection> {
        let chunks = split_chunks("entries", bytes)?;
        check_count("entries", chunks.len(), max_count)?;
        Ok(chunks.iter().map(Self::decode).collect())
    }
}

/// Decodes the leading `messages` of a fetch that have a valid certificate and match its `entries` and `epoch`.
pub(crate) fn verify_messages(
    epoch: Epoch,
    roster: &Roster,
    checker: &SignatureChecker,
    entries: &[Entry],
    messages: Vec<Bytes>,
) -> impl Iterator<Item = CertifiedMessage> {
    entries.iter().zip(messages).map_while(move |(entry, message)| {
        let message = wire::CertifiedEnvelope::decode(message).ok()?;
        let message = CertifiedMessage::from_wire(message, roster, checker).ok()?;
        let envelope = message.envelope();
        // Release 0.3.0 has indexed every tag as a channel's.
        let prefix = envelope.tag().prefix().with_inbox_bit(entry.prefix.is_inbox());
        let is_match = (envelope.epoch(), prefix, envelope.id()) == (epoch, entry.prefix, entry.id);
        is_match.then_some(message)
    })
}

/// Refuses a request whose list `name` has more than `max_count` items.
pub(crate) fn check_count(name: &str, count: usize, max_count: usize) -> Result<(), Rejection> {
    if count <= max_count {
        Ok(())
    } else {
        Err(Rejection::malformed(format!("{name} has {count} items, above the limit of {max_count}")))
    }
}
