//! The connections that carry shards. Each epoch has its own, to *transfer proxies* that are drawn by weight.
//!
//! Such a proxy sees the phone's address, and the stores see the proxy. The draw depends on neither the phone's region nor its
//! earlier proxies, so the stores learn nothing from it. A part takes a link without a [`Conflict`], and dials one if there is none.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut, Range};
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::wire::{ProxyFrame, proxy_frame, reply};
use selkie_protocol::{
    Epoch, MAX_OPEN_SHARD_REQUESTS, MIN_SEPARATING_ROSTER, Rejection, RejectionCode, RelayId, RelayInfo, RequestKind,
    Timestamp,
};
use selkie_rln::IdentitySecret;

use crate::Result;
use crate::core::connections::Connections;
use crate::core::context::{BusyPeriod, Context, ProofJob};
use crate::core::requests::{Requests, Route, Schedule};
use crate::core::roots::Roots;
use crate::core::view::ViewTracker;
use crate::core::{ConnectionId, Event, RequestId};
use crate::draw::draw_relay;
use crate::timing::compute_backoff;

/// They double with each failed link.
const CONNECT_TIMEOUTS: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(12);
const REDIAL_DELAYS: Range<Duration> = Duration::from_millis(200)..Duration::from_secs(16);
/// After a proxy's refusal as overload.
const OVERLOAD_DELAYS: Range<Duration> = Duration::from_millis(200)..Duration::from_secs(4);
/// A proxy that has open requests is probed after this much silence, and replaced after three times as much. It reports
/// every 8 KiB of an upload.
const PROBE_DELAY: Duration = Duration::from_secs(2);
/// A proxy is replaced after this many requests in a row without a store's answer.
const MAX_UNANSWERED_REQUESTS: u32 = 10;
/// Failed reads replace at most this many of an epoch's proxies. A file's sender can cause them, and each draw can take its relay.
const MAX_READ_REPLACEMENTS: u32 = 2;
/// The other open reads are left to the stores that are expected to answer.
const MAX_SPECULATIVE_READS: usize = MAX_OPEN_SHARD_REQUESTS / 2;
/// A late read stays open for this multiple of its timeout, beside the read that replaces it.
const READ_TIMEOUT_FACTOR: u32 = 3;
/// Signs of progress postpone a request's failure by at most this long, because a proxy can forge them.
const MAX_EXTENSION: Duration = Duration::from_secs(30);
/// A relay sends a peer shards at up to an eighth of that one's bandwidth, and with up to 80% of its own.
const RECEIVER_SHARE: f64 = 0.125;
const SENDER_SHARE: f64 = 0.8;
/// A file's sender can name a store that declares almost no bandwidth.
const MAX_PACED_DURATION: Duration = Duration::from_secs(10);
/// A failed proxy or store is drawn last for this long.
pub const AVOIDANCE_PERIOD: Duration = Duration::from_secs(120);
/// Reads prefer other proxies for this long after one has refused a read as overload.
const BUSY_PERIOD: Duration = Duration::from_secs(10);
/// The links of one epoch. Among 20 relays, each serves at least half of the parts.
const MAX_LINKS: usize = 6;
/// The shards under way in each direction.
pub const MAX_OPEN_BYTES: usize = 3 << 20;

/// What a relay could match with the phone's address, as the transfer proxy of a part. Less is better.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Conflict {
    pub stores_part: bool,
    /// Whether it gets another part of a download's file, or an upload's message.
    pub has_related_role: bool,
}

/// What has become of a request for a shard.
#[allow(clippy::large_enum_variant)]
pub enum ShardOutcome {
    Answered(reply::Body),
    /// The store has refused it, or no answer of the store has arrived.
    Failed(Rejection),
    /// The proxy has failed or is overloaded, which says nothing about the store.
    Interrupted,
    /// The read has passed its timeout. It stays open, so another outcome follows.
    Late,
}

pub struct ShardReply {
    pub request_id: RequestId,
    pub outcome: ShardOutcome,
    /// Without the time that the relays' pacing takes.
    pub latency: Duration,
}

/// A request for one shard.
pub struct ShardRequest<'a, T> {
    pub kind: RequestKind,
    pub content: &'a T,
    pub store: &'a Arc<RelayInfo>,
    pub second_hop: Option<RelayId>,
    pub shard_bytes: usize,
    /// It counts only while the phone's link is not busy, and the time that the relays' pacing takes is added.
    pub timeout: Duration,
    /// Whether it is a read that will probably bring no shard, because its store has failed or is a successor.
    pub is_speculative: bool,
}

struct OpenRequest {
    kind: RequestKind,
    is_speculative: bool,
    shard_bytes: usize,
    sent_time: Timestamp,
    paced_duration: Duration,
    /// With `paced_duration`.
    timeout: Duration,
    /// When a read becomes [`ShardOutcome::Late`], unless it has.
    late_time: Option<Timestamp>,
    deadline: Timestamp,
}

impl OpenRequest {
    /// Postpones the failure, because the request was seen waiting for a link at `now`.
    fn extend_deadline(&mut self, now: Timestamp) {
        let factor = if self.kind == RequestKind::ShardRead { READ_TIMEOUT_FACTOR } else { 1 };
        self.deadline = now.min(self.sent_time + MAX_EXTENSION) + factor * self.timeout;
    }
}

/// Returns how long `byte_count` bytes take on an idle link from `sender` to `receiver`.
fn compute_paced_duration(byte_count: usize, sender: &RelayInfo, receiver: &RelayInfo) -> Duration {
    let [sender_rate, receiver_rate] = [sender, receiver].map(|relay| relay.get_own_limit().compute_byte_rate());
    let rate = (SENDER_SHARE * sender_rate).min(RECEIVER_SHARE * receiver_rate);
    Duration::from_secs_f64(byte_count as f64 / rate).min(MAX_PACED_DURATION)
}

/// One connection to a transfer proxy.
pub struct Link {
    requests: Requests,
    connection_id: ConnectionId,
    pub epoch: Epoch,
    pub proxy_id: RelayId,
    proxy: Arc<RelayInfo>,
    /// Whether the roster is large enough that the proxy must not see a part's name.
    pub is_strict: bool,
    open: BTreeMap<RequestId, OpenRequest>,
    /// Of the last event, or of the request that has ended an idle period.
    activity_time: Timestamp,
    unanswered_count: u32,
    /// Whether a read that its store has not answered adds to `unanswered_count`.
    counts_failed_reads: bool,
    resume_time: Timestamp,
    /// The end of its [`BUSY_PERIOD`].
    busy_end_time: Timestamp,
    /// Whether this pass has asked for it.
    is_needed: bool,
}

pub struct Links {
    secret: IdentitySecret,
    /// Oldest first.
    links: Vec<Link>,
    replies: Vec<ShardReply>,
    avoided_until: BTreeMap<RelayId, Timestamp>,
    /// The links that have failed since a store last answered.
    failure_count: u32,
    /// The latest epoch with a link that has reached [`MAX_UNANSWERED_REQUESTS`], and the number of such links.
    replacements: (Epoch, u32),
    redial_time: Timestamp,
    /// While set, no link takes a request.
    pub(super) is_paused: bool,
    /// Those of the newest view.
    pub(super) marked_ids: Vec<RelayId>,
}

impl Link {
    pub fn connections(&self) -> &Connections {
        &self.requests.connections
    }

    /// Whether a request to `store_id` would show the proxy a part's name.
    pub fn excludes_store(&self, store_id: RelayId) -> bool {
        self.is_strict && store_id == self.proxy_id
    }

    pub fn send_request(&mut self, context: &mut Context, request: ShardRequest<impl prost::Message>) -> RequestId {
        let ShardRequest { kind, content, store, second_hop, shard_bytes, timeout, is_speculative } = request;
        if self.open.is_empty() {
            self.activity_time = context.now;
        }
        let route = Route { connection_id: self.connection_id, target: store.clone() };
        let schedule = second_hop.map_or(Schedule::Immediate, Schedule::Via);
        let request_id = self.requests.send_request(context, &route, kind, content, schedule);
        let (is_read, proxy) = (kind == RequestKind::ShardRead, &self.proxy);
        let hop = second_hop.and_then(|relay_id| self.connections().view.directory().get_relay(relay_id));
        let compute_duration = |sender, receiver| compute_paced_duration(shard_bytes, sender, receiver);
        let paced_duration = match hop {
            Some(hop) => compute_duration(store, hop) + compute_duration(hop, proxy),
            None if is_read => compute_duration(store, proxy),
            None => compute_duration(proxy, store),
        };
        let (sent_time, timeout) = (context.now, timeout + paced_duration);
        let late_time = is_read.then_some(sent_time + timeout);
        let mut request = OpenRequest {
            kind,
            is_speculative,
            shard_bytes,
            sent_time,
            paced_duration,
            timeout,
            late_time,
            deadline: sent_time,
        };
        request.extend_deadline(sent_time);
        self.open.insert(request_id, request);
        request_id
    }

    /// Postpones the timeouts of the requests that `frame` shows to be waiting for the proxy's links.
    fn record_progress(&mut self, now: Timestamp, frame: &ProxyFrame) {
        let request_id = RequestId(frame.request_id);
        match (&frame.body, self.open.get_mut(&request_id)) {
            (Some(proxy_frame::Body::Delayed(_)), Some(request)) => request.extend_deadline(now),
            // A proxy forwards the reads of a connection in order, so the later ones have waited for this one.
            (Some(proxy_frame::Body::Reply(_)), Some(OpenRequest { kind: RequestKind::ShardRead, .. })) => {
                let requests = self.open.range_mut(request_id..).map(|(_, request)| request);
                for request in requests.filter(|request| request.kind == RequestKind::ShardRead) {
                    request.extend_deadline(now);
                    let start_time = now.min(request.sent_time + MAX_EXTENSION);
                    request.late_time = request.late_time.map(|_| start_time + request.timeout);
                }
            }
            _ => {}
        }
    }

    fn end_request(&mut self, now: Timestamp, request_id: RequestId, outcome: ShardOutcome) -> Option<ShardReply> {
        let request = self.open.remove(&request_id)?;
        let latency = now.duration_since(request.sent_time).saturating_sub(request.paced_duration);
        Some(ShardReply { request_id, outcome, latency })
    }

    fn count_unanswered_request(&mut self, kind: RequestKind) {
        self.unanswered_count += u32::from(kind != RequestKind::ShardRead || self.counts_failed_reads);
    }

    fn take_replies(&mut self, context: &mut Context, replies: &mut Vec<ShardReply>) {
        while let Some(reply) = self.requests.poll_reply() {
            self.requests.cancel_request(context, reply.request_id);
            if reply.forwarder.is_none() {
                self.unanswered_count = 0;
            }
            let outcome = match reply.body {
                Ok(body) => ShardOutcome::Answered(body),
                Err(Rejection { code: RejectionCode::Overloaded | RejectionCode::QuotaExceeded, .. })
                    if reply.forwarder.is_some() =>
                {
                    self.unanswered_count += 1;
                    self.resume_time = context.get_retry_time(self.unanswered_count + 1, OVERLOAD_DELAYS);
                    if reply.kind == RequestKind::ShardRead {
                        self.busy_end_time = context.now + BUSY_PERIOD;
                    }
                    ShardOutcome::Interrupted
                }
                Err(rejection) => {
                    if reply.forwarder.is_some() {
                        self.count_unanswered_request(reply.kind);
                    }
                    ShardOutcome::Failed(rejection)
                }
            };
            replies.extend(self.end_request(context.now, reply.request_id, outcome));
        }
    }

    /// Ends the requests that have timed out, and returns whether the link still works.
    fn check_timeouts(&mut self, context: &mut Context, replies: &mut Vec<ShardReply>) -> bool {
        if !self.open.is_empty() && context.is_due(self.activity_time + PROBE_DELAY) {
            self.requests.connections.probe_all(context);
            // The stores are not to blame while the proxy is silent.
            return !context.is_due(self.activity_time + 3 * PROBE_DELAY);
        }
        while let Some((&request_id, &OpenRequest { kind, .. })) =
            self.open.iter().find(|(_, request)| context.is_timed_out(request.deadline))
        {
            self.requests.cancel_request(context, request_id);
            self.count_unanswered_request(kind);
            let rejection = Rejection::new(RejectionCode::Unreachable, "the store has not answered in time");
            replies.extend(self.end_request(context.now, request_id, ShardOutcome::Failed(rejection)));
        }
        for (&request_id, request) in &mut self.open {
            if request.late_time.take_if(|time| context.is_timed_out(*time)).is_some() {
                replies.push(ShardReply { request_id, outcome: ShardOutcome::Late, latency: request.timeout });
            }
        }
        self.unanswered_count < MAX_UNANSWERED_REQUESTS
    }
}

impl Index<usize> for Links {
    type Output = Link;

    fn index(&self, index: usize) -> &Link {
        &self.links[index]
    }
}

impl IndexMut<usize> for Links {
    fn index_mut(&mut self, index: usize) -> &mut Link {
        &mut self.links[index]
    }
}

impl Links {
    pub fn new(secret: IdentitySecret) -> Self {
        let (links, replies, avoided_until, replacements, redial_time, marked_ids) = Default::default();
        Self {
            secret,
            links,
            replies,
            avoided_until,
            failure_count: 0,
            replacements,
            redial_time,
            is_paused: false,
            marked_ids,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.links.is_empty()
    }

    pub fn list_links(&self) -> impl Iterator<Item = &Link> {
        self.links.iter()
    }

    fn count_links(&self, epoch: Epoch) -> usize {
        self.links.iter().filter(|link| link.epoch == epoch).count()
    }

    fn list_requests(&self, kind: RequestKind) -> impl Iterator<Item = &OpenRequest> {
        self.links.iter().flat_map(|link| link.open.values()).filter(move |request| request.kind == kind)
    }

    /// Counts the shards of the open requests of `kind`. Late and speculative reads are left out, so that others can pass them.
    pub fn count_open_bytes(&self, kind: RequestKind) -> usize {
        let is_expected = |request: &&OpenRequest| {
            kind != RequestKind::ShardRead || request.late_time.is_some() && !request.is_speculative
        };
        self.list_requests(kind).filter(is_expected).map(|request| request.shard_bytes).sum()
    }

    /// Whether the open requests of `kind` are for fewer than `window_bytes`, and leave room for another.
    pub fn has_room(&self, kind: RequestKind, window_bytes: usize) -> bool {
        self.list_requests(kind).count() < MAX_OPEN_SHARD_REQUESTS && self.count_open_bytes(kind) < window_bytes
    }

    /// As [`Self::has_room`] for a speculative read, for which the other speculative reads count too.
    pub fn has_speculative_room(&self, window_bytes: usize) -> bool {
        let reads = || self.list_requests(RequestKind::ShardRead).filter(|request| request.is_speculative);
        let open_bytes: usize = reads().filter(|it| it.late_time.is_some()).map(|it| it.shard_bytes).sum();
        reads().count() < MAX_SPECULATIVE_READS
            && self.has_room(RequestKind::ShardRead, window_bytes.saturating_sub(open_bytes))
    }

    /// Ends a request whose reply is no longer needed, so that the relays drop its shard.
    pub fn cancel_request(&mut self, context: &mut Context, request_id: RequestId) {
        for link in &mut self.links {
            if link.open.remove(&request_id).is_some() {
                link.requests.cancel_request(context, request_id);
            }
        }
    }

    /// Whether the link at `index` takes requests.
    pub fn is_ready(&self, context: &mut Context, index: usize) -> bool {
        let link = &self.links[index];
        !self.is_paused && link.connections().is_admitted() && context.is_due(link.resume_time)
    }

    /// Keeps or dials the link of `epoch` with the least conflict for requests of `kind`, and returns its index. `connections` are those of the texts.
    ///
    /// Among equal relays, a dial takes one that is the least often in `avoided_ids`, so that its link serves further parts.
    pub fn require_link(
        &mut self,
        context: &mut Context,
        connections: &Connections,
        (epoch, kind): (Epoch, RequestKind),
        find_conflict: impl Fn(RelayId) -> Conflict,
        avoided_ids: impl Iterator<Item = RelayId>,
    ) -> Option<usize> {
        let (now, directory) = (context.now, connections.view.directory());
        let is_strict =
            directory.get_roster(epoch).is_some_and(|roster| roster.relays().len() >= MIN_SEPARATING_ROSTER);
        let find_conflict = |relay_id| if is_strict { find_conflict(relay_id) } else { Conflict::default() };
        let is_busy = |relay_id| {
            let mut links = self.links.iter().filter(|link| link.proxy_id == relay_id);
            kind == RequestKind::ShardRead && links.any(|link| now < link.busy_end_time)
        };
        // A store of the part is a worse proxy than a relay that has failed once.
        let rank_relay = |relay_id| {
            let failure_time = self.avoided_until.get(&relay_id).copied().filter(|&time| now < time);
            let is_avoided = connections.is_avoided(now, relay_id) || self.marked_ids.contains(&relay_id);
            let (conflict, health) = (find_conflict(relay_id), (is_avoided, failure_time));
            (
                connections.is_unreachable(relay_id),
                conflict.stores_part,
                health,
                conflict.has_related_role,
                is_busy(relay_id),
            )
        };
        // A marked or busy proxy gives way only to one that has no further conflict.
        let has_better_relay = |(conflict, is_slow): (Conflict, bool)| {
            let link_rank = (false, conflict.stores_part, (false, None), conflict.has_related_role, is_slow);
            (is_slow || conflict != Conflict::default())
                && directory.relays().any(|relay| relay.is_active(epoch) && rank_relay(relay.id) < link_rank)
        };
        let rank_link = |&Link { proxy_id, .. }: &Link| {
            (find_conflict(proxy_id), self.marked_ids.contains(&proxy_id) || is_busy(proxy_id))
        };
        let links = self.links.iter().enumerate().filter(|(_, link)| link.epoch == epoch);
        let best = links.map(|(index, link)| (rank_link(link), index)).min();
        if let Some((_, index)) = best.filter(|&(rank, _)| !has_better_relay(rank)) {
            self.links[index].is_needed = true;
            return Some(index);
        }
        if self.count_links(epoch) >= MAX_LINKS || !context.is_due(self.redial_time) {
            return None;
        }
        let mut avoided_counts = BTreeMap::<RelayId, usize>::new();
        avoided_ids.for_each(|relay_id| *avoided_counts.entry(relay_id).or_default() += 1);
        let rank = |relay: &RelayInfo| Some((rank_relay(relay.id), avoided_counts.get(&relay.id).copied()));
        let relay = draw_relay(directory, epoch, &mut context.rng, rank)?;
        let (proxy_id, timeout) = (relay.id, compute_backoff(self.failure_count, CONNECT_TIMEOUTS));
        let view = ViewTracker::new(directory.clone(), None);
        let (connections, connection_id) = Connections::for_transfers(context, view, relay.clone(), timeout);
        self.links.push(Link {
            requests: Requests::new(connections),
            connection_id,
            epoch,
            proxy_id,
            proxy: relay,
            is_strict,
            open: BTreeMap::new(),
            activity_time: now,
            unanswered_count: 0,
            counts_failed_reads: self.replacements < (epoch, MAX_READ_REPLACEMENTS),
            resume_time: now,
            busy_end_time: now,
            is_needed: true,
        });
        Some(self.links.len() - 1)
    }

    pub fn list_proof_jobs(&mut self) -> impl Iterator<Item = &mut ProofJob> {
        self.links.iter_mut().flat_map(|link| link.requests.connections.list_proof_jobs())
    }

    /// Handles `event` if it concerns a link, and otherwise returns it.
    pub fn claim_event(&mut self, context: &mut Context, roots: &mut Roots, event: Event) -> Result<Option<Event>> {
        let (Event::Resolving(id)
        | Event::Connected(id, _)
        | Event::Frame(id, _)
        | Event::Progress(id)
        | Event::Disconnected(id)) = event
        else {
            return Ok(Some(event));
        };
        let Some(link) = self.links.iter_mut().find(|link| link.connection_id == id) else { return Ok(Some(event)) };
        link.activity_time = context.now;
        match event {
            Event::Frame(id, frame) => {
                link.record_progress(context.now, &frame);
                link.requests.handle_frame(context, Some(roots), id, frame).map(|()| None)
            }
            event => link.requests.claim_event(context, event).map(|_| None),
        }
    }

    /// Returns the requests that have ended, and notes how long the shards occupy the phone's link.
    pub(super) fn start_pass(&mut self, context: &mut Context) -> Vec<ShardReply> {
        context.transfer_busy_period = BusyPeriod::default();
        for link in &mut self.links {
            link.take_replies(context, &mut self.replies);
            link.requests.start_pass(context);
            context.transfer_busy_period = context.busy_period;
        }
        if self.replies.iter().any(|reply| matches!(reply.outcome, ShardOutcome::Answered(_))) {
            self.failure_count = 0;
        }
        std::mem::take(&mut self.replies)
    }

    /// Replaces the links that have failed, and closes those of past epochs. It runs after the pass's requests.
    pub(super) fn advance(&mut self, context: &mut Context, roots: &mut Roots) -> Result<()> {
        let mut index = 0;
        while let Some(epoch) = self.links.get(index).map(|link| link.epoch) {
            let (is_full, link) = (self.count_links(epoch) >= MAX_LINKS, &mut self.links[index]);
            link.requests.connections.advance_admissions(context, roots, &self.secret)?;
            link.requests.connections.advance(context)?;
            link.take_replies(context, &mut self.replies);
            let is_idle = !std::mem::take(&mut link.is_needed) && link.open.is_empty();
            if !link.connections().has_connection(link.connection_id)
                || !link.check_timeouts(context, &mut self.replies)
            {
                self.avoided_until.insert(link.proxy_id, context.now + AVOIDANCE_PERIOD);
                if link.unanswered_count >= MAX_UNANSWERED_REQUESTS {
                    let earlier_count = if self.replacements.0 == epoch { self.replacements.1 } else { 0 };
                    self.replacements = self.replacements.max((epoch, earlier_count + 1));
                }
                self.failure_count += 1;
                self.redial_time = context.get_retry_time(self.failure_count, REDIAL_DELAYS);
                self.close_link(context, index);
                context.wake_at(context.now);
            } else if is_idle && (is_full || context.is_network_time_due(epoch.end_time())) {
                self.close_link(context, index);
                if is_full {
                    context.wake_at(context.now);
                }
            } else {
                index += 1;
            }
        }
        if !self.replies.is_empty() {
            context.wake_at(context.now);
        }
        Ok(())
    }

    pub fn close_all(&mut self, context: &mut Context) {
        while !self.links.is_empty() {
            self.close_link(context, 0);
        }
        (self.failure_count, self.redial_time) = (0, context.now);
        context.transfer_busy_period = BusyPeriod::default();
    }

    fn close_link(&mut self, context: &mut Context, index: usize) {
        let mut link = self.links.remove(index);
        link.requests.close_all(context);
        let interrupt =
            |request_id| ShardReply { request_id, outcome: ShardOutcome::Interrupted, latency: Duration::ZERO };
        self.replies.extend(link.open.into_keys().map(interrupt));
    }
}
