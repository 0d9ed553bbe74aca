//! One attempt to complete one group of a sealed epoch, by merging its other stores one at a time, nearest first.

use std::collections::{HashSet, VecDeque};

use bytes::Bytes;
use selkie_protocol::wire::{self, Coverage, store_request};
use selkie_protocol::{MessageId, RelayId};

use super::archive::{IncompleteGroup, SealedEpoch};
use super::completeness::Tally;
use super::entry::{Entry, MAX_FETCH_ENTRIES, MAX_PAGE_ENTRIES};

/// Listing pauses for fetching at this many missing entries: 4 MiB.
const MAX_MISSING_ENTRIES: usize = 1 << 17;

/// The merge of one other store.
struct Transfer {
    source: RelayId,
    /// The lowest that the source has reported on any page.
    coverage: Coverage,
    /// Where the listing continues, or `None` after its last page.
    next_entry: Option<Bytes>,
    missing: VecDeque<Entry>,
    is_fetching: bool,
}

pub(super) struct GroupMerge {
    position: u32,
    digest: Bytes,
    members: Vec<RelayId>,
    custodians: Vec<RelayId>,
    /// The stores not tried yet; the last one is next.
    candidates: Vec<RelayId>,
    tally: Tally,
    transfer: Option<Transfer>,
    /// A request or a copy to disk is in flight.
    is_waiting: bool,
    /// The stores that this attempt could not merge.
    pub failed_sources: Vec<RelayId>,
}

impl GroupMerge {
    /// `rank_source` orders the other stores, given each one's id and whether it is a custodian.
    pub fn new<K: Ord>(sealed: &SealedEpoch, group: IncompleteGroup, rank_source: impl Fn(RelayId, bool) -> K) -> Self {
        let members: Vec<_> = sealed.list_members(group.position).collect();
        let custodians = sealed.list_custodians(group.position);
        let mut candidates: Vec<_> = members.iter().chain(&custodians).copied().collect();
        candidates.retain(|&id| id != sealed.store_id);
        candidates.sort_by_key(|&id| std::cmp::Reverse((rank_source(id, custodians.contains(&id)), id)));
        candidates.dedup();
        let mut tally = Tally::default();
        tally.add_store(group.coverage, members.contains(&sealed.store_id), true);
        Self {
            position: group.position,
            digest: group.digest,
            members,
            custodians,
            candidates,
            tally,
            transfer: None,
            is_waiting: false,
            failed_sources: Vec::new(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.tally.is_complete(self.members.len(), self.custodians.len())
    }

    /// Whether the group is complete, or no store is left to try.
    pub fn is_finished(&self) -> bool {
        self.is_complete() || (self.transfer.is_none() && self.candidates.is_empty())
    }

    /// Returns the next request and its recipient, unless the merge has to wait or `is_busy` holds for the recipient.
    /// Stores for which `is_usable` does not hold are abandoned.
    pub fn poll_request(
        &mut self,
        is_usable: impl Fn(RelayId) -> bool,
        is_busy: impl Fn(RelayId) -> bool,
    ) -> Option<(RelayId, store_request::Body)> {
        if self.is_waiting || self.is_complete() {
            return None;
        }
        loop {
            if self.transfer.is_none() {
                self.transfer = Some(Transfer::new(self.candidates.pop()?));
            }
            let transfer = self.transfer.as_mut()?;
            if !is_usable(transfer.source) {
                self.abandon_source();
            } else if is_busy(transfer.source) {
                return None;
            } else {
                self.is_waiting = true;
                return Some((transfer.source, transfer.make_request(self.position, &self.digest)));
            }
        }
    }

    /// Takes a page of the source's listing.
    pub fn handle_page(&mut self, sealed: &SealedEpoch, page: wire::GroupPage, stored_ids: &HashSet<MessageId>) {
        let is_in_group = |entry: &Entry| sealed.roster.get_stores(entry.prefix).position() == self.position as usize;
        let entries = Entry::decode_list(&page.entries, MAX_PAGE_ENTRIES).ok();
        let entries = entries.filter(|entries| entries.iter().all(is_in_group));
        let transfer = self.transfer.as_mut().filter(|transfer| !transfer.is_fetching);
        let (Some(transfer), Some(entries)) = (transfer, entries) else { return self.abandon_source() };

        transfer.coverage = transfer.coverage.min(page.coverage());
        transfer.missing.extend(entries.into_iter().filter(|entry| !stored_ids.contains(&entry.id)));
        transfer.next_entry = Some(page.next_entry).filter(|entry| !entry.is_empty());
        if transfer.next_entry.is_none() || transfer.missing.len() >= MAX_MISSING_ENTRIES {
            // In the order of the log, the source reads sequentially and neighboring messages share vote signatures.
            transfer.missing.make_contiguous().sort_unstable_by_key(|entry| entry.location);
            transfer.is_fetching = true;
        }
        self.finish_step();
    }

    /// The entries of the fetch in flight.
    pub fn list_fetched_entries(&self) -> Vec<Entry> {
        let fetching = self.transfer.iter().filter(|transfer| transfer.is_fetching);
        fetching.flat_map(Transfer::list_next_fetch).copied().collect()
    }

    /// Notes that the first `count` fetched messages are on disk.
    pub fn handle_copied(&mut self, count: usize, stored_ids: &mut HashSet<MessageId>) {
        match &mut self.transfer {
            Some(transfer) if count > 0 => {
                stored_ids.extend(transfer.missing.drain(..count).map(|entry| entry.id));
                self.finish_step();
            }
            _ => self.abandon_source(),
        }
    }

    /// Gives up on the current source, which has failed, refused or lied.
    pub fn abandon_source(&mut self) {
        self.failed_sources.extend(self.transfer.take().map(|transfer| transfer.source));
        self.is_waiting = false;
    }

    fn finish_step(&mut self) {
        self.is_waiting = false;
        let Some(transfer) = self.transfer.as_mut().filter(|transfer| transfer.missing.is_empty()) else { return };
        transfer.is_fetching = false;
        if let Some(Transfer { source, coverage, .. }) = self.transfer.take_if(|transfer| transfer.next_entry.is_none())
        {
            self.tally.add_store(coverage, self.members.contains(&source), self.custodians.contains(&source));
        }
    }
}

impl Transfer {
    fn new(source: RelayId) -> Self {
        Self {
            source,
            coverage: Coverage::Complete,
            next_entry: Some(Bytes::new()),
            missing: VecDeque::new(),
            is_fetching: false,
        }
    }

    fn list_next_fetch(&self) -> impl Iterator<Item = &Entry> {
        self.missing.iter().take(MAX_FETCH_ENTRIES)
    }

    fn make_request(&self, position: u32, digest: &Bytes) -> store_request::Body {
        match &self.next_entry {
            Some(first_entry) if !self.is_fetching => store_request::Body::ListGroup(wire::ListGroup {
                position,
                first_entry: first_entry.clone(),
                digest: digest.clone(),
            }),
            _ => {
                store_request::Body::Fetch(wire::FetchMessages { entries: Entry::encode_list(self.list_next_fetch()) })
            }
        }
    }
}
