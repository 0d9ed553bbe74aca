//! The reads of one part: as many shards as decode it, and another for each that is late, missing or corrupt.
//!
//! A late read stays open, and the first shards to arrive win.
//!
//! If too few of the stores that the part names are left, the reads go to their successors, one after another for each.
//!
//! A store that got reads for two epochs from one proxy could link those epochs. Within ten minutes it therefore gets only one
//! epoch directly. If too few other stores are left, the read takes a second hop, after a random delay.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::reply;
use selkie_protocol::{Directory, Epoch, Part, RelayId, RequestKind, Timestamp};

use super::links::{Link, Links, MAX_OPEN_BYTES, ShardOutcome, ShardReply, ShardRequest};
use crate::attachment::coding::decode_shards;
use crate::attachment::descriptor::PartLocation;
use crate::core::RequestId;
use crate::core::context::Context;
use crate::draw::{draw_bandwidth_key, draw_relay};
use crate::timing::compute_backoff;

/// They double with each failure of the store.
const READ_TIMEOUTS: Range<Duration> = Duration::from_millis(1500)..Duration::from_secs(48);
const RETRY_DELAYS: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(32);
/// From this many failures on, a relay is no longer relied on for its shard.
const MAX_PROMPT_FAILURES: u32 = 2;
/// How long a store is asked directly for no other epoch.
const SEPARATION_PERIOD: Duration = Duration::from_secs(600);
const SECOND_HOP_DELAYS: Range<Duration> = Duration::ZERO..Duration::from_secs(1);
/// The window shrinks once shards take this much longer than the fastest, because texts wait behind them.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(400);
/// A part's worth of shards.
const INITIAL_WINDOW_BYTES: usize = 512 << 10;
/// After this long without a read, the window and the least latency describe other relays and are forgotten.
const IDLE_PERIOD: Duration = Duration::from_secs(2);

/// What the fetches of all parts share.
pub struct ReadState {
    /// The epoch that each store was last asked for directly, and when.
    direct_reads: BTreeMap<RelayId, (Epoch, Timestamp)>,
    /// When each store has last failed.
    failure_times: BTreeMap<RelayId, Timestamp>,
    window_bytes: usize,
    min_latency: Duration,
    /// Of the last reply.
    reply_time: Timestamp,
}

impl Default for ReadState {
    fn default() -> Self {
        let (direct_reads, failure_times, reply_time) = Default::default();
        Self { direct_reads, failure_times, window_bytes: INITIAL_WINDOW_BYTES, min_latency: Duration::MAX, reply_time }
    }
}

impl ReadState {
    pub fn has_room(&self, links: &Links) -> bool {
        links.has_room(RequestKind::ShardRead, self.window_bytes)
    }

    fn has_failed(&self, now: Timestamp, store_id: RelayId) -> bool {
        self.failure_times.get(&store_id).is_some_and(|&time| now < time + RETRY_DELAYS.end)
    }

    pub fn restart_after_idle_period(&mut self, now: Timestamp, links: &Links) {
        if now >= self.reply_time + IDLE_PERIOD && links.count_open_bytes(RequestKind::ShardRead) == 0 {
            (self.window_bytes, self.min_latency) = (INITIAL_WINDOW_BYTES, Duration::MAX);
        }
    }

    fn needs_second_hop(&self, now: Timestamp, store_id: RelayId, epoch: Epoch) -> bool {
        self.direct_reads.get(&store_id).is_some_and(|&(other, time)| other != epoch && now < time + SEPARATION_PERIOD)
    }

    fn record_shard(&mut self, shard_bytes: usize, latency: Duration) {
        self.min_latency = self.min_latency.min(latency);
        self.window_bytes = match latency <= self.min_latency + MAX_QUEUE_DELAY {
            true => (self.window_bytes + shard_bytes).min(MAX_OPEN_BYTES),
            false => self.window_bytes.saturating_sub(shard_bytes / 2).max(shard_bytes + 1),
        };
    }
}

enum StoreState {
    Waiting {
        retry_time: Timestamp,
    },
    Open(RequestId),
    /// It is open, but no longer expected.
    Late(RequestId),
    Delivered,
    /// It has no shard, has sent a corrupt one, or has left the directory.
    Lacking,
}

struct StoreRead {
    store_id: RelayId,
    /// The store to which the part assigns the shard. It differs from `store_id` at a successor.
    named_id: RelayId,
    state: StoreState,
    failure_count: u32,
}

pub struct Fetch {
    pub part_index: usize,
    part: Part,
    /// In random order, weighted by the stores' bandwidths.
    reads: Vec<StoreRead>,
    /// For each named store that has needed them, its successors without a read, in reverse order.
    successor_ids: BTreeMap<RelayId, Vec<RelayId>>,
    /// A proxy that has a due read as a successor, which must take another link.
    excluded_proxy_id: Option<RelayId>,
    shards: BTreeMap<usize, Bytes>,
    /// From when its reads may take a second hop.
    second_hop_time: Timestamp,
}

impl Fetch {
    pub fn new(
        context: &mut Context,
        directory: &Directory,
        part_index: usize,
        (part, location): &(Part, PartLocation),
    ) -> Self {
        let mut reads = Vec::from_iter(location.list_stores().map(|store_id| {
            StoreRead {
                store_id,
                named_id: store_id,
                state: directory
                    .get_relay(store_id)
                    .map_or(StoreState::Lacking, |_| StoreState::Waiting { retry_time: context.now }),
                failure_count: 0,
            }
        }));
        reads.sort_by_cached_key(|read| {
            directory.get_relay(read.store_id).map(|store| draw_bandwidth_key(store, &mut context.rng))
        });
        let second_hop_time = context.now + context.draw_duration(SECOND_HOP_DELAYS);
        Self {
            part_index,
            part: *part,
            reads,
            successor_ids: BTreeMap::new(),
            excluded_proxy_id: None,
            shards: BTreeMap::new(),
            second_hop_time,
        }
    }

    /// Includes at most one successor. The sender chooses the part's name, and so could make them all relays but its own.
    pub fn has_store(&self, relay_id: RelayId) -> bool {
        self.excluded_proxy_id == Some(relay_id) || self.reads.iter().any(|read| read.named_id == relay_id)
    }

    /// Returns 0 while enough relays can be relied on for a shard, and otherwise a number that grows with their failures.
    pub fn get_stall_level(&self) -> u32 {
        let reads = self.reads.iter().filter(|read| !read.is_lacking());
        let mut counts = Vec::from_iter(reads.map(|read| if read.is_delivered() { 0 } else { read.failure_count }));
        counts.sort_unstable();
        let count = counts.get(self.part.layout.data_shard_count() - 1);
        count.map_or(0, |count| count.saturating_sub(MAX_PROMPT_FAILURES - 1))
    }

    pub fn is_complete(&self) -> bool {
        self.shards.len() >= self.part.layout.data_shard_count()
    }

    /// Whether too few stores and successors are left.
    ///
    /// A successor that has not answered counts for one shard, or else any absent relay would keep a loss from being reported.
    pub fn is_lost(&self) -> bool {
        let (mut named_ids, mut pending_reads) = (BTreeSet::new(), Vec::new());
        for read in &self.reads {
            let has_successors = self.successor_ids.get(&read.named_id).is_none_or(|ids| !ids.is_empty());
            if has_successors || read.is_delivered() || !(read.is_successor() || read.is_lacking()) {
                named_ids.insert(read.named_id);
            } else if !read.is_lacking() {
                pending_reads.push(read);
            }
        }
        pending_reads.retain(|read| !named_ids.contains(&read.named_id));
        let count_distinct =
            |get_id: fn(&&StoreRead) -> RelayId| BTreeSet::from_iter(pending_reads.iter().map(get_id)).len();
        let pending_count = count_distinct(|read| read.store_id).min(count_distinct(|read| read.named_id));
        named_ids.len() + pending_count < self.part.layout.data_shard_count()
    }

    /// If too few named stores can be relied on, gives each shard without a reliable read one at its next successor.
    fn add_successor_reads(&mut self, context: &mut Context, directory: &Directory, link: &Link) {
        let is_reliable = |read: &StoreRead| {
            let is_failing =
                read.failure_count >= MAX_PROMPT_FAILURES || link.connections().is_unreachable(read.store_id);
            read.is_delivered() || !(read.is_lacking() || is_failing)
        };
        let named_reads = self.reads.iter().filter(|read| !read.is_successor());
        if named_reads.clone().filter(|read| is_reliable(read)).count() >= self.part.layout.data_shard_count() {
            return;
        }
        let (store_ids, name) = (Vec::from_iter(named_reads.map(|read| read.store_id)), &self.part.name);
        let roster = directory.get_roster(context.get_network_time().epoch()).or(directory.get_roster(self.part.epoch));
        for &named_id in &store_ids {
            while !self.reads.iter().any(|read| read.named_id == named_id && is_reliable(read)) {
                let successor_ids = self.successor_ids.entry(named_id).or_insert_with(|| {
                    // This can have made the part lost.
                    context.wake_at(context.now);
                    roster.iter().flat_map(|roster| roster.list_successors(name, named_id, &store_ids)).rev().collect()
                });
                let Some(store_id) = successor_ids.pop() else { break };
                let state = StoreState::Waiting { retry_time: context.now };
                self.reads.push(StoreRead { store_id, named_id, state, failure_count: 0 });
            }
        }
    }

    /// Returns the ciphertext once [`Self::is_complete`].
    pub fn decode(&self) -> Option<Vec<u8>> {
        decode_shards(self.part.layout, &self.shards)
    }

    /// Asks the best stores for the shards that are neither here nor requested, through the link at `link_index`.
    pub fn send_reads(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        (links, link_index): (&mut Links, usize),
        shared: &mut ReadState,
    ) {
        self.add_successor_reads(context, directory, &links[link_index]);
        let open_count = self.reads.iter().filter(|read| matches!(read.state, StoreState::Open(_))).count();
        let missing_count = self.part.layout.data_shard_count().saturating_sub(self.shards.len() + open_count);
        let (now, part, store_ids) =
            (context.now, self.part, Vec::from_iter(self.reads.iter().map(|read| read.store_id)));
        let is_served = |read: &&StoreRead| matches!(read.state, StoreState::Open(_) | StoreState::Delivered);
        let served_ids = BTreeSet::from_iter(self.reads.iter().filter(is_served).map(|read| read.named_id));
        // A search that has missed once goes on for all shards together, so that it takes few round trips.
        let has_missed = self.reads.iter().any(|read| read.is_successor() && read.is_lacking());
        let read_count = if has_missed { self.part.layout.shard_count() - served_ids.len() } else { missing_count };
        let mut due = Vec::from_iter(self.reads.iter_mut().filter(|read| {
            missing_count > 0
                && !served_ids.contains(&read.named_id)
                && matches!(read.state, StoreState::Waiting { retry_time } if context.is_due(retry_time))
        }));
        let needs_second_hop = |link: &Link, shared: &ReadState, store_id| {
            link.is_strict && shared.needs_second_hop(now, store_id, part.epoch)
        };
        let link = &links[link_index];
        let is_due = |relay_id: &RelayId| due.iter().any(|read| read.store_id == *relay_id);
        let excluded_proxy_id = (self.excluded_proxy_id.filter(is_due))
            .or(Some(link.proxy_id).filter(|&proxy_id| link.excludes_store(proxy_id)).filter(is_due));
        if std::mem::replace(&mut self.excluded_proxy_id, excluded_proxy_id) != excluded_proxy_id {
            context.wake_at(now);
        }
        due.retain(|read| !link.excludes_store(read.store_id));
        due.sort_by_key(|&&mut StoreRead { store_id, failure_count, .. }| {
            let (has_failed, is_marked) = (shared.has_failed(now, store_id), links.marked_ids.contains(&store_id));
            let health = (link.connections().is_unreachable(store_id), failure_count, has_failed, is_marked);
            // In a small roster the proxy can be a store. A read shows it the part's name beside the phone's address.
            (health, store_id == link.proxy_id, needs_second_hop(link, shared, store_id))
        });
        for read in due.into_iter().take(read_count) {
            let Some(store) = directory.get_relay(read.store_id) else {
                read.state = StoreState::Lacking;
                context.wake_at(now);
                continue;
            };
            let link = &links[link_index];
            let needs_second_hop = needs_second_hop(link, shared, store.id);
            let is_speculative = read.failure_count > 0 || read.is_successor() || shared.has_failed(now, store.id);
            let has_room =
                if is_speculative { links.has_speculative_room(shared.window_bytes) } else { shared.has_room(links) };
            if !has_room || (needs_second_hop && !context.is_due(self.second_hop_time)) {
                continue;
            }
            let rank_hop = |relay_id| {
                (relay_id != link.proxy_id && !store_ids.contains(&relay_id))
                    .then(|| link.connections().is_avoided(now, relay_id))
            };
            let epoch = context.get_network_time().epoch();
            let second_hop =
                needs_second_hop.then(|| draw_relay(directory, epoch, &mut context.rng, |relay| rank_hop(relay.id)));
            let second_hop = second_hop.flatten().map(|relay| relay.id);
            if second_hop.is_none() {
                shared.direct_reads.insert(store.id, (part.epoch, now));
            }
            let (kind, shard_bytes) = (RequestKind::ShardRead, part.layout.shard_bytes());
            let timeout = compute_backoff(read.failure_count, READ_TIMEOUTS);
            let name = if read.is_successor() { part.name.derive_alias(read.named_id) } else { part.name };
            let request = ShardRequest {
                kind,
                content: &Part { name, ..part }.create_read(),
                store,
                second_hop,
                shard_bytes,
                timeout,
                is_speculative,
            };
            read.state = StoreState::Open(links[link_index].send_request(context, request));
        }
    }

    pub fn list_requests(&self) -> impl Iterator<Item = RequestId> {
        self.reads.iter().filter_map(StoreRead::get_request)
    }

    pub fn has_request(&self, request_id: RequestId) -> bool {
        self.list_requests().any(|other_id| other_id == request_id)
    }

    pub fn handle_reply(&mut self, context: &mut Context, shared: &mut ReadState, reply: ShardReply) {
        let Some(read) = self.reads.iter_mut().find(|read| read.get_request() == Some(reply.request_id)) else {
            return;
        };
        shared.reply_time = context.now;
        read.state = match reply.outcome {
            ShardOutcome::Answered(reply::Body::Shard(shard))
                if self.part.verify_shard(read.named_id, &shard).is_ok() =>
            {
                shared.record_shard(shard.data.len(), reply.latency);
                self.shards.insert(shard.index as usize, shard.data);
                StoreState::Delivered
            }
            ShardOutcome::Answered(_) => StoreState::Lacking,
            ShardOutcome::Failed(_) => {
                read.failure_count += 1;
                shared.failure_times.insert(read.store_id, context.now);
                StoreState::Waiting { retry_time: context.get_retry_time(read.failure_count + 1, RETRY_DELAYS) }
            }
            ShardOutcome::Late => {
                shared.failure_times.insert(read.store_id, context.now);
                StoreState::Late(reply.request_id)
            }
            ShardOutcome::Interrupted => StoreState::Waiting { retry_time: context.now },
        };
    }
}

impl StoreRead {
    fn is_successor(&self) -> bool {
        self.store_id != self.named_id
    }

    fn is_delivered(&self) -> bool {
        matches!(self.state, StoreState::Delivered)
    }

    fn is_lacking(&self) -> bool {
        matches!(self.state, StoreState::Lacking)
    }

    fn get_request(&self) -> Option<RequestId> {
        match self.state {
            StoreState::Open(request_id) | StoreState::Late(request_id) => Some(request_id),
            _ => None,
        }
    }
}
