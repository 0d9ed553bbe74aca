//! A frozen epoch's index on disk: a header record, then each group's sorted entries in pages.
//!
//! The header holds the first key of every page, so a lookup reads two records and keeps nothing in memory.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::wire::{Coverage, LogSource};
use selkie_protocol::{Epoch, GroupId, MessageId, hash_bytes};
use selkie_storage::{Location, SegmentId, SegmentReader, Storage, StorageError};

use super::log::get_log_segment;
use super::provenance::Provenance;
use crate::common::entry::Entry;

pub(super) const INDEX_KIND: &str = "index";
const INDEX_VERSION: u32 = 1;
/// A page and its record header fit in one 4 KiB read.
const PAGE_ENTRIES: usize = 127;
/// The prefix and location, which start an encoded entry and order it.
const KEY_BYTES: usize = 16;

pub(super) fn get_index_segment(epoch: Epoch) -> SegmentId {
    SegmentId { kind: INDEX_KIND, number: epoch.0 }
}

#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
pub(super) struct IndexHeader {
    #[prost(uint32, tag = 1)]
    version: u32,
    /// The log's length when it was indexed. A shorter log has lost records.
    #[prost(uint64, tag = 2)]
    pub log_bytes: u64,
    #[prost(btree_map = "uint32, message", tag = 3)]
    groups: BTreeMap<u32, GroupHeader>,
}

impl IndexHeader {
    pub fn get_group(&self, group_id: GroupId) -> Option<&GroupHeader> {
        self.groups.get(&group_id.0)
    }

    pub fn list_groups(&self) -> impl Iterator<Item = (GroupId, &GroupHeader)> {
        self.groups.iter().map(|(&id, group)| (GroupId(id), group))
    }
}

impl std::ops::Index<GroupId> for IndexHeader {
    type Output = GroupHeader;

    fn index(&self, group_id: GroupId) -> &GroupHeader {
        &self.groups[&group_id.0]
    }
}

#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
pub(super) struct GroupHeader {
    #[prost(enumeration = "Coverage", tag = 1)]
    coverage: i32,
    /// The hash of the sorted, distinct ids.
    #[prost(bytes = "bytes", tag = 2)]
    pub digest: Bytes,
    /// From the end of the header record to the group's first page.
    #[prost(uint64, tag = 3)]
    page_offset: u64,
    /// The key of each page's first entry.
    #[prost(bytes = "bytes", tag = 4)]
    page_keys: Bytes,
    #[prost(message, repeated, tag = 5)]
    sources: Vec<LogSource>,
}

impl GroupHeader {
    /// The coverage as it was written, which a rollback notice may have voided since.
    pub fn get_provenance(&self) -> Provenance {
        Provenance { coverage: self.coverage(), sources: self.sources.clone() }
    }
}

/// An index that is not written yet.
pub(super) struct IndexBuilder {
    pub header: IndexHeader,
    pages: Vec<Bytes>,
    page_end: Location,
}

impl IndexBuilder {
    pub fn new(log_bytes: u64) -> Self {
        let header = IndexHeader { version: INDEX_VERSION, log_bytes, groups: BTreeMap::new() };
        Self { header, pages: Vec::new(), page_end: Location(0) }
    }

    /// Adds a group. A message that the log holds twice is indexed at its first location.
    pub fn add_group(
        &mut self,
        group_id: GroupId,
        Provenance { coverage, sources }: Provenance,
        mut entries: Vec<Entry>,
    ) {
        entries.sort_unstable_by_key(|entry| (entry.id, entry.location));
        entries.dedup_by_key(|entry| entry.id);
        let digest = hash_bytes(&MessageId::encode_list(entries.iter().map(|entry| entry.id)));
        entries.sort_unstable();

        let page_offset = self.page_end.0;
        let mut page_keys = Vec::new();
        for page in entries.chunks(PAGE_ENTRIES).map(Entry::encode_list) {
            page_keys.extend_from_slice(&page[..KEY_BYTES]);
            self.page_end = self.page_end.skip_record(page.len());
            self.pages.push(page);
        }
        let digest = Bytes::copy_from_slice(&digest);
        let group =
            GroupHeader { coverage: coverage.into(), digest, page_offset, page_keys: page_keys.into(), sources };
        self.header.groups.insert(group_id.0, group);
    }

    /// Atomically replaces the epoch's index.
    pub fn write(&self, storage: &Storage, epoch: Epoch) -> Result<(), StorageError> {
        let header = Bytes::from(self.header.encode_to_vec());
        storage.replace(get_index_segment(epoch), [&header].into_iter().chain(&self.pages)).map(drop)
    }
}

/// One version of an epoch's index.
pub(super) struct IndexReader<'a, 'b> {
    pub header: IndexHeader,
    segment: &'a mut SegmentReader<'b>,
    header_end: Location,
}

/// Calls `read` with the epoch's index, or returns `None` if the store has not frozen the epoch.
pub(super) fn read_index<T>(
    storage: &Storage,
    epoch: Epoch,
    read: impl FnOnce(&mut IndexReader) -> Result<T, StorageError>,
) -> Result<Option<T>, StorageError> {
    let segment_id = get_index_segment(epoch);
    storage.read_with(segment_id, |segment| {
        if segment.is_empty() {
            return Ok(None);
        }
        let record = segment.read(Location::FIRST)?;
        let header_end = Location::FIRST.skip_record(record.len());
        let header = IndexHeader::decode(record).ok().filter(|header| header.version == INDEX_VERSION);
        let header = header.ok_or(StorageError::Corrupt { segment: segment_id, offset: Location::FIRST.0 })?;
        let log_bytes = storage.get_length(get_log_segment(epoch));
        if log_bytes < header.log_bytes {
            return Err(StorageError::Corrupt { segment: get_log_segment(epoch), offset: log_bytes });
        }
        read(&mut IndexReader { header, segment, header_end }).map(Some)
    })
}

impl IndexReader<'_, '_> {
    /// Returns at most `max_count` of the group's entries from `first` on, while `is_included` holds.
    pub fn list_entries(
        &mut self,
        group_id: GroupId,
        first: Entry,
        max_count: usize,
        is_included: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<Entry>, StorageError> {
        let mut entries = Vec::new();
        let Some(group) = self.header.get_group(group_id) else { return Ok(entries) };
        let first = first.encode();
        let (page_keys, _) = group.page_keys.as_chunks::<KEY_BYTES>();
        let first_page = page_keys.partition_point(|key| key[..] <= first[..KEY_BYTES]).saturating_sub(1);
        let page_stride = Location(0).skip_record(PAGE_ENTRIES * Entry::BYTES).0;
        for page_index in first_page..page_keys.len() {
            let location = Location(self.header_end.0 + group.page_offset + page_index as u64 * page_stride);
            let page = self.segment.read(location)?;
            let (page, _) = page.as_chunks::<{ Entry::BYTES }>();
            for entry in page[page.partition_point(|entry| *entry < first)..].iter().map(Entry::decode) {
                if entries.len() == max_count || !is_included(&entry) {
                    return Ok(entries);
                }
                entries.push(entry);
            }
        }
        Ok(entries)
    }
}
