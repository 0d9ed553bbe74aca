//! What a history holds about attachments.

use std::collections::BTreeMap;

use selkie_protocol::{Part, PartName, take_prefix};
use serde::{Deserialize, Serialize};

use super::{Event, History, MemberIndex, MessageKey, RelayIndex, TimeMs};

/// The first eight bytes of a part's name.
pub type PartId = u64;

/// Returns the id of the part with `name`.
pub fn get_part_id(name: &PartName) -> PartId {
    u64::from_le_bytes(take_prefix(&name.0))
}

/// One part of a delivered attachment.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
pub struct PartRecord {
    pub id: PartId,
    pub epoch: u32,
    /// The shards that suffice to decode it.
    pub data_shard_count: u8,
}

impl PartRecord {
    /// Abridges `part`.
    pub fn new(part: &Part) -> Self {
        let (id, data_shard_count) = (get_part_id(&part.name), part.layout.data_shard_count() as u8);
        Self { id, epoch: part.epoch.0 as u32, data_shard_count }
    }
}

/// An observation about one attachment.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub enum AttachmentEvent {
    /// The message carries a file of `size` bytes.
    Offered { size: u32 },
    /// A phone has received the message. Each machine records this once.
    Described { parts: Vec<PartRecord> },
    /// An online subscriber is due to download the file, on delivery or again after the last fault.
    FetchStarted { member: MemberIndex, is_repeat: bool, time_ms: TimeMs },
    /// Without a `failure`, it has the file that was sent.
    FetchEnded { member: MemberIndex, is_repeat: bool, time_ms: TimeMs, failure: Option<String> },
}

/// One download.
#[derive(Default)]
pub struct Fetch<'a> {
    pub start_ms: TimeMs,
    /// `None` while it is pending.
    pub end_ms: Option<TimeMs>,
    pub failure: Option<&'a str>,
}

/// All events of one attachment.
#[derive(Default)]
pub struct AttachmentRecord<'a> {
    pub size: u32,
    /// Empty unless it was delivered.
    pub parts: &'a [PartRecord],
    /// By subscriber, and by whether it is a repetition.
    pub fetches: BTreeMap<(MemberIndex, bool), Fetch<'a>>,
}

impl History {
    /// Returns the messages that carry a file.
    pub fn collect_attachments(&self) -> BTreeMap<MessageKey, AttachmentRecord<'_>> {
        let mut records = BTreeMap::<_, AttachmentRecord>::new();
        for event in &self.events {
            let Event::Attachment { key, event } = event else { continue };
            let record = records.entry(*key).or_default();
            match *event {
                AttachmentEvent::Offered { size } => record.size = size,
                AttachmentEvent::Described { ref parts } => record.parts = parts,
                AttachmentEvent::FetchStarted { member, is_repeat, time_ms } => {
                    record.fetches.entry((member, is_repeat)).or_default().start_ms = time_ms
                }
                AttachmentEvent::FetchEnded { member, is_repeat, time_ms, ref failure } => {
                    let fetch = record.fetches.entry((member, is_repeat)).or_default();
                    (fetch.end_ms, fetch.failure) = (Some(time_ms), failure.as_deref());
                }
            }
        }
        records
    }

    /// Returns the relays whose disks have a shard of each part at the end.
    pub fn collect_shard_holders(&self) -> BTreeMap<PartId, Vec<RelayIndex>> {
        let mut holders = BTreeMap::<_, Vec<_>>::new();
        for event in &self.events {
            if let Event::ShardsFound { relay, part_ids } = event {
                part_ids.iter().for_each(|&id| holders.entry(id).or_default().push(*relay));
            }
        }
        holders
    }
}
