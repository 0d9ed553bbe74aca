//! The reads of a round, each from one store, and the states through which they pass.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use selkie_protocol::{Epoch, MessageId, RelayId, RelayInfo, TagPrefix, Timestamp};

use super::gap::Gap;
use super::id_listing::IdListing;
use crate::NetworkView;
use crate::core::RequestId;
use crate::core::context::Context;
use crate::core::receive_state::ReceiveState;
use crate::core::requests::Requests;

/// Added to the round trips before a wave stops waiting for a store that makes no progress.
pub const WAVE_MARGIN: Duration = Duration::from_millis(700);
/// How many random prefixes are tried, per relay, to find one of the asked store's.
const PADDING_DRAWS_PER_RELAY: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BatchState {
    /// Its next request leaves once the connections have capacity.
    Queued,
    /// It waits for an admitted proxy other than its store.
    Unrouted,
    /// It awaits the replies to this request.
    Open(RequestId),
    /// Its last page had a duplicate, so it waits until the other reads have ended or stalled.
    Paused,
    /// It has listed a missing message, which this open request of another batch may be delivering.
    Deferred(RequestId),
    /// It has a refusal that its second hop can have written, and is repeated if too few other stores answer.
    Refused,
}

/// The unfinished batches of a round. Those of one state are in the order in which they are to leave it.
#[derive(Default)]
pub struct Batches {
    started: VecDeque<Batch>,
    /// These count as the last queued batches. A week has ten thousand, which every pass would otherwise visit.
    inbox_reads: Vec<(Arc<RelayInfo>, Entry)>,
}

impl Batches {
    pub fn iter(&self) -> impl Iterator<Item = &Batch> {
        self.started.iter()
    }

    /// Returns the open batches, oldest request first.
    pub fn list_open(&self) -> impl Iterator<Item = (RequestId, &Batch)> {
        self.iter().filter_map(|batch| Some((batch.get_request_id()?, batch)))
    }

    pub fn has_state(&self, state: BatchState) -> bool {
        (state == BatchState::Queued && self.has_inbox_reads()) || self.iter().any(|batch| batch.state == state)
    }

    pub fn has_inbox_reads(&self) -> bool {
        !self.inbox_reads.is_empty()
    }

    pub fn add_inbox_reads(&mut self, reads: Vec<(Arc<RelayInfo>, Entry)>) {
        self.inbox_reads.extend(reads);
    }

    /// Removes the batch whose request is to leave next.
    pub fn take_queued(&mut self, now: Timestamp) -> Option<Batch> {
        let started = self.take_first(BatchState::Queued).map(|(_, batch)| batch);
        started.or_else(|| self.inbox_reads.pop().map(|(store, entry)| Batch::new(now, store, vec![entry])))
    }

    /// Adds `batch` as the last one in `state`.
    pub fn push(&mut self, state: BatchState, batch: Batch) {
        self.insert(self.started.len(), state, batch);
    }

    pub fn insert(&mut self, index: usize, state: BatchState, batch: Batch) {
        self.started.insert(index, Batch { state, ..batch });
    }

    /// Removes the first batch in `state`, and returns it with its index.
    pub fn take_first(&mut self, state: BatchState) -> Option<(usize, Batch)> {
        let index = self.iter().position(|batch| batch.state == state)?;
        self.started.remove(index).map(|batch| (index, batch))
    }

    /// Removes and returns the batches for which `is_selected` holds.
    pub fn take_all(&mut self, mut is_selected: impl FnMut(&Batch) -> bool) -> Vec<Batch> {
        let (mut index, mut selected) = (0, Vec::new());
        while let Some(batch) = self.started.get(index) {
            if is_selected(batch) { selected.extend(self.started.remove(index)) } else { index += 1 }
        }
        selected
    }
}

/// The prefixes that one request asks of one store.
pub struct Batch {
    pub state: BatchState,
    pub store: Arc<RelayInfo>,
    /// Sorted, so that their order does not show which are padding.
    pub entries: Vec<Entry>,
    pub cursor: Bytes,
    /// Whether the open request asks for ids alone.
    pub is_ids_only: bool,
    pub id_listing: Option<IdListing>,
    /// How long the last request took, if it has listed the id of a missing message without delivering it.
    pub listing_duration: Option<Duration>,
    /// When it first asked for the messages of an id listing. Later ones do not count, because a store can list false ids.
    pub first_id_listing_read_time: Option<Timestamp>,
    pub progress_time: Timestamp,
    pub request_time: Timestamp,
    pub refusal_count: u32,
    /// Of its requests so far.
    pub second_hop_ids: Vec<RelayId>,
    /// Whether too few stores have answered without it, so that any relay is better than one of `second_hop_ids`.
    pub needs_other_hop: bool,
    /// Whether the current page has a message that the phone had already.
    pub has_duplicate: bool,
    /// The size of the current page's messages.
    pub page_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub epoch: Reverse<Epoch>,
    pub prefix: TagPrefix,
    /// `None` for padding.
    pub gap_index: Option<u32>,
    /// Whether the store was in the prefix's group during the epoch.
    pub is_member: bool,
}

impl Entry {
    pub fn get_gap_index(&self) -> Option<usize> {
        self.gap_index.map(|index| index as usize)
    }
}

impl Batch {
    /// Returns the id of its request while it is open.
    pub fn get_request_id(&self) -> Option<RequestId> {
        if let BatchState::Open(request_id) = self.state { Some(request_id) } else { None }
    }

    /// Returns the only entry of a read of an inbox.
    pub fn get_inbox_entry(&self) -> Option<&Entry> {
        self.entries.first().filter(|entry| entry.prefix.is_inbox())
    }

    pub fn list_gap_indices(&self) -> impl Iterator<Item = usize> {
        self.entries.iter().filter_map(Entry::get_gap_index)
    }

    pub fn list_known_ids(&self, gaps: &[Gap], receive_state: &ReceiveState) -> impl Iterator<Item = MessageId> {
        receive_state.list_known_ids(self.list_gap_indices().map(|index| (gaps[index].epoch, gaps[index].channel_id)))
    }

    /// Whether `download` has not stalled, given that its replies can take as long as this batch's listing.
    pub fn should_wait_for(
        &self,
        context: &mut Context,
        requests: &Requests,
        view: &NetworkView,
        download: &Batch,
    ) -> bool {
        let start_time = download.progress_time.max(download.first_id_listing_read_time.unwrap_or_default());
        let timeout = WAVE_MARGIN + 2 * view.get_longest_round_trip() + self.listing_duration.unwrap_or_default();
        !requests.is_timed_out(context, download.get_request_id(), start_time + timeout)
    }

    pub fn is_needed(&self, gaps: &[Gap]) -> bool {
        self.list_gap_indices().any(|index| !gaps[index].is_closed)
    }

    pub fn lacks_answers(&self, gaps: &[Gap]) -> bool {
        self.list_gap_indices().any(|index| gaps[index].lacks_answers())
    }

    /// Pads `entries` with random prefixes of the same store and epochs, to a number with three significant bits.
    pub fn with_padding(context: &mut Context, view: &NetworkView, store: &Arc<RelayInfo>, entries: &[Entry]) -> Self {
        let padded_count = entries.len().next_multiple_of((entries.len().next_power_of_two() / 8).max(4));
        let padding = (entries.len()..padded_count).filter_map(|_| {
            let epoch = entries[context.rng.random_range(..entries.len())].epoch;
            let roster = view.directory.get_roster(epoch.0)?;
            let draws = (0..PADDING_DRAWS_PER_RELAY * roster.relays().len())
                .map(|_| context.rng.random::<[u8; TagPrefix::BYTES]>().into());
            let prefix = draws.into_iter().find(|&prefix| roster.get_stores(prefix).contains(store.id))?;
            Some(Entry { epoch, prefix, gap_index: None, is_member: false })
        });
        let mut entries: Vec<_> = entries.iter().copied().chain(padding).collect();
        entries.sort_unstable();
        Self::new(context.now, store.clone(), entries)
    }

    fn new(now: Timestamp, store: Arc<RelayInfo>, entries: Vec<Entry>) -> Self {
        Self {
            state: BatchState::Queued,
            store,
            entries,
            cursor: Bytes::new(),
            is_ids_only: false,
            id_listing: None,
            listing_duration: None,
            first_id_listing_read_time: None,
            progress_time: now,
            request_time: now,
            refusal_count: 0,
            second_hop_ids: Vec::new(),
            needs_other_hop: false,
            has_duplicate: false,
            page_bytes: 0,
        }
    }
}
