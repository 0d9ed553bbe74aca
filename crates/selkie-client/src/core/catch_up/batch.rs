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
use crate::core::connections::Proxy;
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
}

/// The unfinished batches of a round. Those of one state are in the order in which they are to leave it.
#[derive(Default)]
pub struct Batches(VecDeque<Batch>);

impl Batches {
    pub fn iter(&self) -> impl Iterator<Item = &Batch> {
        self.0.iter()
    }

    /// Returns the open batches, oldest request first.
    pub fn list_open(&self) -> impl Iterator<Item = (RequestId, &Batch)> {
        self.iter().filter_map(|batch| Some((batch.get_request_id()?, batch)))
    }

    pub fn has_state(&self, state: BatchState) -> bool {
        self.iter().any(|batch| batch.state == state)
    }

    /// Adds `batch` as the last one in `state`.
    pub fn push(&mut self, state: BatchState, batch: Batch) {
        self.insert(self.0.len(), state, batch);
    }

    pub fn insert(&mut self, index: usize, state: BatchState, batch: Batch) {
        self.0.insert(index, Batch { state, ..batch });
    }

    /// Removes the first batch in `state`, and returns it with its index.
    pub fn take_first(&mut self, state: BatchState) -> Option<(usize, Batch)> {
        let index = self.iter().position(|batch| batch.state == state)?;
        self.0.remove(index).map(|batch| (index, batch))
    }

    /// Removes and returns the batches for which `is_selected` holds.
    pub fn take_all(&mut self, mut is_selected: impl FnMut(&Batch) -> bool) -> Vec<Batch> {
        let (mut index, mut selected) = (0, Vec::new());
        while let Some(batch) = self.0.get(index) {
            if is_selected(batch) { selected.extend(self.0.remove(index)) } else { index += 1 }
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
    /// Whether the current page has a message that the phone had already.
    pub has_duplicate: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub epoch: Reverse<Epoch>,
    pub prefix: TagPrefix,
    /// `None` for padding.
    pub gap_index: Option<usize>,
    /// Whether the store was in the prefix's group during the epoch.
    pub is_member: bool,
}

impl Batch {
    /// Returns the id of its request while it is open.
    pub fn get_request_id(&self) -> Option<RequestId> {
        if let BatchState::Open(request_id) = self.state { Some(request_id) } else { None }
    }

    pub fn choose_proxy<'a>(&self, now: Timestamp, requests: &'a Requests) -> Option<&'a Proxy> {
        requests.connections.choose_proxy(now, |proxy| {
            let shares_owner = requests.view().shares_owner(self.store.id, proxy.relay.id);
            (proxy.is_admitted() && proxy.relay.id != self.store.id).then_some(shares_owner)
        })
    }

    pub fn list_gap_indices(&self) -> impl Iterator<Item = usize> {
        self.entries.iter().filter_map(|entry| entry.gap_index)
    }

    pub fn list_known_ids(&self, gaps: &[Gap], receive_state: &ReceiveState) -> impl Iterator<Item = MessageId> {
        receive_state.list_known_ids(self.list_gap_indices().map(|index| (gaps[index].epoch, gaps[index].channel_id)))
    }

    /// Whether `download` has not stalled, given that its replies can take as long as this batch's listing.
    pub fn should_wait_for(&self, context: &mut Context, view: &NetworkView, download: &Batch) -> bool {
        let start_time = download.progress_time.max(download.first_id_listing_read_time.unwrap_or_default());
        let timeout = WAVE_MARGIN + 2 * view.get_longest_round_trip() + self.listing_duration.unwrap_or_default();
        !context.is_timed_out(start_time + timeout)
    }

    pub fn is_needed(&self, gaps: &[Gap]) -> bool {
        self.list_gap_indices().any(|index| !gaps[index].is_closed)
    }

    /// Pads `entries` with random prefixes of the same store and epochs, to a number with three significant bits.
    pub fn new(context: &mut Context, view: &NetworkView, store: &Arc<RelayInfo>, entries: &[Entry]) -> Self {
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
        Self {
            state: BatchState::Queued,
            store: store.clone(),
            entries,
            cursor: Bytes::new(),
            is_ids_only: false,
            id_listing: None,
            listing_duration: None,
            first_id_listing_read_time: None,
            progress_time: context.now,
            request_time: context.now,
            refusal_count: 0,
            second_hop_ids: Vec::new(),
            has_duplicate: false,
        }
    }
}
