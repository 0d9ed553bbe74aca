//! Finds the messages of a list of prefixes, a slice at a time, so that a long request delays no other.

use std::cell::LazyCell;
use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::wire::{self, Coverage};
use selkie_protocol::{
    CertifiedMessage, Directory, Epoch, MAX_KNOWN_IDS, MessageId, Rejection, RelayId, Roster, SignatureChecker,
    TagPrefix, mark_prefix_complete,
};
use selkie_storage::{Location, Storage, StorageError};

use crate::common::entry::{Entry, MAX_PAGE_BYTES, MAX_PAGE_ENTRIES, check_count};
use crate::roles::shared::stores::MAX_LIST_PREFIXES;
use crate::roles::store::index::read_index;
use crate::roles::store::log::read_message;
use crate::roles::store::markers::Marker;
use crate::roles::store::open_index::OpenIndexes;
use crate::roles::store::provenance::RollbackNotices;
use crate::roles::store::repair::epoch_states::DefectsSnapshot;

/// The index headers and prefixes that one slice looks up.
pub(super) const SLICE_STEPS: usize = 256;

/// Identifies this store's logs. It changes whenever they may have lost records, which invalidates all cursors.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct LogGeneration(pub [u8; 8]);

impl LogGeneration {
    pub fn encode_cursor(self, location: Location) -> Bytes {
        [self.0, location.0.to_le_bytes()].concat().into()
    }

    /// Returns `None` for an empty cursor, or one of another generation.
    pub fn decode_cursor(self, cursor: &[u8]) -> Option<Location> {
        Some(Location(u64::from_le_bytes(cursor.strip_prefix(&self.0)?.try_into().ok()?)))
    }
}

/// What a read task needs from the store besides its disk.
pub(crate) struct StoreView {
    pub directory: Arc<Directory>,
    pub open_indexes: OpenIndexes,
    pub defects: DefectsSnapshot,
    pub lost_end_epoch: Epoch,
    pub store_id: RelayId,
    pub notices: RollbackNotices,
    /// The store has indexed its epochs before this one.
    pub indexed_end_epoch: Epoch,
    /// The epochs whose logs had lost records at the start. An index on disk overrides this with its coverage.
    pub damaged_epochs: BTreeSet<Epoch>,
}

/// Whether a store has every accepted message of a prefix.
#[derive(Clone, Copy)]
enum Completeness {
    Incomplete,
    Unrecoverable,
    Complete,
}

/// Whether the `encoded` `CertifiedEnvelope` has a valid certificate under `roster`.
fn is_certified(encoded: &[u8], roster: &Roster, checker: &SignatureChecker) -> bool {
    wire::CertifiedEnvelope::decode(encoded)
        .is_ok_and(|message| CertifiedMessage::from_wire(message, roster, checker).is_ok())
}

/// A `Read` or `ListPrefixes` in progress.
pub(crate) struct Lookup {
    queries: Vec<(Epoch, TagPrefix)>,
    /// The ids whose messages are not sent, or `None` if none is.
    known_ids: Option<HashSet<MessageId>>,
    generation: LogGeneration,
    next_index: usize,
    next_location: Location,
    is_truncated: bool,
    complete: Vec<u8>,
    /// Empty until a bit is set.
    unrecoverable: Vec<u8>,
    lost_end_epoch: Epoch,
    entries: Vec<Entry>,
    prefix_indices: Vec<u32>,
    messages: Vec<Bytes>,
    message_bytes: usize,
}

impl Lookup {
    /// Validates a phone's request to the store `store_id`.
    pub fn from_read(read: wire::Read, store_id: RelayId, generation: LogGeneration) -> Result<Self, Rejection> {
        check_count("known_ids", read.known_ids.len() / MessageId::BYTES, MAX_KNOWN_IDS)?;
        let known_ids = MessageId::decode_list(&read.known_ids)?;
        let known_ids = (!read.ids_only).then(|| known_ids.into_iter().collect());
        Ok(Self { known_ids, ..Self::new(read.decode_queries(store_id)?, &read.cursor, generation) })
    }

    /// Validates a fanout's request.
    pub fn from_list(epoch: Epoch, list: wire::ListPrefixes, generation: LogGeneration) -> Result<Self, Rejection> {
        check_count("prefixes", list.prefixes.len() / TagPrefix::BYTES, MAX_LIST_PREFIXES)?;
        let queries = TagPrefix::decode_list(&list.prefixes)?.into_iter().map(|prefix| (epoch, prefix));
        Ok(Self::new(queries.collect(), &list.cursor, generation))
    }

    fn new(queries: Vec<(Epoch, TagPrefix)>, cursor: &[u8], generation: LogGeneration) -> Self {
        Self {
            known_ids: None,
            generation,
            next_index: 0,
            next_location: generation.decode_cursor(cursor).unwrap_or(Location::FIRST),
            is_truncated: false,
            complete: vec![0; queries.len().div_ceil(8)],
            unrecoverable: Vec::new(),
            lost_end_epoch: Epoch(0),
            entries: Vec::new(),
            prefix_indices: Vec::new(),
            messages: Vec::new(),
            message_bytes: 0,
            queries,
        }
    }

    /// Appends the inboxes whose signatures have been verified.
    pub fn add_inboxes(&mut self, epoch: Epoch, prefixes: Vec<TagPrefix>) {
        self.queries.extend(prefixes.into_iter().map(|prefix| (epoch, prefix)));
        self.complete.resize(self.queries.len().div_ceil(8), 0);
    }

    /// Returns the steps that remain if each prefix has another epoch.
    pub fn count_max_steps(&self) -> usize {
        2 * (self.queries.len() - self.next_index)
    }

    /// Returns the size of the page's messages so far.
    pub fn count_message_bytes(&self) -> usize {
        self.message_bytes
    }

    pub fn is_finished(&self) -> bool {
        self.is_truncated || self.next_index == self.queries.len()
    }

    /// Runs one slice. A prefix that cannot be read stays incomplete and counts as lost; the error and its epoch are returned.
    pub fn run_slice(&mut self, storage: &Storage, view: &StoreView) -> Result<(), (Epoch, StorageError)> {
        self.lost_end_epoch = self.lost_end_epoch.max(view.lost_end_epoch);
        let mut remaining_steps = SLICE_STEPS;
        while !self.is_finished() && remaining_steps > 0 {
            let epoch = self.queries[self.next_index].0;
            let queries = self.queries[self.next_index..].iter().take(remaining_steps);
            let prefix_count = queries.take_while(|query| query.0 == epoch).count();
            remaining_steps = remaining_steps.saturating_sub(1 + prefix_count);
            let end_index = self.next_index + prefix_count;
            let uncertain_roster = view.directory.get_roster(epoch).filter(|_| view.directory.is_uncertain(epoch));
            let result = self.search_epoch(storage, view, epoch, end_index, uncertain_roster.map(Arc::as_ref));
            if !self.is_truncated {
                (self.next_index, self.next_location) = (end_index, Location::FIRST);
            }
            if !matches!(result, Ok(false)) {
                self.lost_end_epoch = self.lost_end_epoch.max(epoch.next());
            }
            if let Err(error) = result {
                return Err((epoch, error));
            }
        }
        Ok(())
    }

    /// Returns whether the store may have lost messages of the searched prefixes.
    fn search_epoch(
        &mut self,
        storage: &Storage,
        view: &StoreView,
        epoch: Epoch,
        end_index: usize,
        uncertain_roster: Option<&Roster>,
    ) -> Result<bool, StorageError> {
        // The marker covers a repair that has removed the index since `view` was taken.
        let defects = view.defects.get(&epoch);
        let is_damaged = || {
            view.damaged_epochs.contains(&epoch)
                || defects.is_some_and(|defects| defects.is_damaged)
                || Marker::DAMAGED.is_set(storage, epoch)
        };
        if let Some(index) = view.open_indexes.get(&epoch) {
            let list_entries = |first, max_count| Ok((index.list_entries(first, max_count), Completeness::Incomplete));
            return self.search_prefixes(storage, end_index, uncertain_roster, list_entries).map(|()| is_damaged());
        }
        let Some(roster) = view.directory.get_roster(epoch) else { return Ok(false) };
        let unrecoverable = defects.and_then(|defects| defects.unrecoverable.as_ref());
        let mut is_lost = false;
        let result = read_index(storage, epoch, |index| {
            self.search_prefixes(storage, end_index, uncertain_roster, |first, max_count| {
                let group = roster.get_stores(first.prefix);
                let group_id = group.id();
                let entries = index.list_entries(group_id, first, max_count, |entry| entry.prefix == first.prefix)?;
                let coverage = index.header.get_group(group_id).map(|header| {
                    view.notices.remove_void_sources(epoch, group, view.store_id, header.get_provenance()).coverage
                });
                is_lost |= coverage == Some(Coverage::Lost) || uncertain_roster.is_some();
                let completeness = if coverage == Some(Coverage::Complete) {
                    // The store has what this roster's group holds, and another roster's group may have held more.
                    uncertain_roster.map_or(Completeness::Complete, |_| Completeness::Unrecoverable)
                } else if unrecoverable.is_some_and(|groups| groups.group_ids.contains(&group_id)) {
                    Completeness::Unrecoverable
                } else {
                    Completeness::Incomplete
                };
                Ok((entries, completeness))
            })
        });
        let was_indexed = epoch < view.indexed_end_epoch && roster.contains(view.store_id);
        Ok(if result?.is_some() { is_lost } else { was_indexed || is_damaged() })
    }

    /// `list_entries` returns a prefix's entries from the given one on, and whether the store is complete for it.
    fn search_prefixes(
        &mut self,
        storage: &Storage,
        end_index: usize,
        uncertain_roster: Option<&Roster>,
        mut list_entries: impl FnMut(Entry, usize) -> Result<(Vec<Entry>, Completeness), StorageError>,
    ) -> Result<(), StorageError> {
        let checker = LazyCell::new(SignatureChecker::with_tables);
        while self.next_index < end_index {
            let (epoch, prefix) = self.queries[self.next_index];
            let first = Entry::make_lower_bound(prefix, self.next_location);
            let max_count = MAX_PAGE_ENTRIES - self.entries.len();
            let (entries, completeness) = list_entries(first, max_count + 1)?;
            for (index, entry) in entries.into_iter().enumerate() {
                if index == max_count || self.message_bytes >= MAX_PAGE_BYTES {
                    (self.is_truncated, self.next_location) = (true, entry.location);
                    return Ok(());
                }
                // A reader discards an answer that has an invalid certificate, and with it the report of the loss.
                if let Some(roster) = uncertain_roster {
                    let message = read_message(storage, epoch, &entry)?;
                    if !is_certified(&message, roster, &checker) {
                        self.message_bytes += message.len();
                        continue;
                    }
                }
                if self.known_ids.as_ref().is_some_and(|known_ids| !known_ids.contains(&entry.id)) {
                    let message = read_message(storage, epoch, &entry)?;
                    self.message_bytes += message.len();
                    self.messages.push(message);
                }
                self.entries.push(entry);
                self.prefix_indices.push(self.next_index as u32);
            }
            match completeness {
                Completeness::Complete => mark_prefix_complete(&mut self.complete, self.next_index),
                Completeness::Unrecoverable => {
                    self.unrecoverable.resize(self.complete.len(), 0);
                    mark_prefix_complete(&mut self.unrecoverable, self.next_index);
                }
                Completeness::Incomplete => {}
            }
            (self.next_index, self.next_location) = (self.next_index + 1, Location::FIRST);
        }
        Ok(())
    }

    /// Takes the messages that the slices so far have read.
    pub fn take_messages(&mut self) -> impl Iterator<Item = wire::CertifiedEnvelope> {
        self.messages.drain(..).filter_map(|message| wire::CertifiedEnvelope::decode(message).ok())
    }

    fn get_cursor(&self) -> Bytes {
        if self.is_truncated { self.generation.encode_cursor(self.next_location) } else { Bytes::new() }
    }

    pub fn into_listing(self) -> wire::Listing {
        wire::Listing {
            cursor: self.get_cursor(),
            ids: MessageId::encode_list(self.entries.iter().map(|entry| entry.id)),
            prefix_indices: self.prefix_indices,
            unrecoverable: self.unrecoverable.into(),
            complete: self.complete.into(),
            truncated: self.is_truncated,
            next_prefix_index: self.next_index as u32,
            lost_end_epoch: self.lost_end_epoch.0,
        }
    }

    pub fn into_prefix_page(self) -> wire::PrefixPage {
        wire::PrefixPage {
            cursor: self.get_cursor(),
            entries: Entry::encode_list(&self.entries),
            complete: self.complete.into(),
            truncated: self.is_truncated,
            next_prefix_index: self.next_index as u32,
        }
    }
}
