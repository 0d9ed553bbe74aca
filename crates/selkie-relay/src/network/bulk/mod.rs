//! Sends shards with the bandwidth that all other frames leave.
//!
//! While shards wait, every frame of the relay draws on one budget of 80% of its bandwidth, and only shards wait for that.
//! They travel in short fragments, so that no text queues behind a whole shard. Destinations take turns, and small shards pass large ones.
//! `journal/shards.md` has the measurements.

mod link;
mod reads;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::wire::{self, peer_frame::Body};
use selkie_protocol::{Directory, Rate, Reassembler, Rejection, RejectionCode, RelayId, TokenBucket};
use selkie_transport::FrameLimits;

use self::link::{Link, TARGET_DELAY};
use self::reads::Reads;
use super::load_reporter::OwnLimits;

/// The share of its bandwidth up to which a relay sends shards.
const MAX_UTILIZATION: f64 = 0.8;
/// The share of a peer's bandwidth at which it gets shards. The five stores of one read send at the same time.
const MAX_PEER_UTILIZATION: f64 = 0.125;
/// The share of its bandwidth up to which a proxy asks for shards. Their replies arrive at uneven times.
const MAX_INBOUND_UTILIZATION: f64 = 0.6;
/// A piece of a reply to a phone takes this long at the relay's rate, within [`PIECE_BYTES`].
const PIECE_DURATION: Duration = Duration::from_millis(4);
const PIECE_BYTES: RangeInclusive<usize> = 4 << 10..=16 << 10;
/// Shards run ahead of a rate by this much. It is one tick of the timers.
const BURST_DURATION: Duration = Duration::from_millis(10);
/// After other frames have exceeded the budget, shards resume within this long.
const MAX_DEBT_DURATION: Duration = Duration::from_secs(2);
/// Of all queues together. A destination can have as much as remains free.
const MAX_QUEUED_BYTES: usize = 48 << 20;
/// A queue takes no frame that would wait longer at its full rate.
const MAX_PLANNED_DELAY: Duration = Duration::from_secs(20);
/// The request of an older frame has timed out.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(60);
/// The relay is congested while the last acknowledgements of this many peers are late, for at most this long.
const MIN_LATE_PEERS: usize = 3;
const CONGESTION_PERIOD: Duration = Duration::from_secs(1);
/// One acknowledgement with less delay shows that the relay's own link has no queue, whatever has delayed the others.
const MAX_PROMPT_DELAY: Duration = Duration::from_millis(15);
/// Frames leave in the order of their queue times, each plus its length at this many bytes per second. A photo's shard thus
/// passes those of a video that are up to 2 s older.
const ORDER_BYTES_PER_SECOND: f64 = 25_000.0;
/// See [`Bulk::is_small_relay`].
const MIN_LARGER_SHARE: f64 = 0.5;
/// A link counts as stalled once a fragment or the peer's next one is overdue by this long.
const STALL_DURATION: Duration = Duration::from_secs(2);

/// Where a shard goes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Destination {
    Peer(RelayId),
    /// The number of a connection.
    Phone(u64),
}

/// What may leave now.
pub(crate) enum Output {
    Fragment(RelayId, wire::Fragment),
    Read(RelayId, wire::StreamOpen),
    /// The number of a connection, the phone's request id, and a piece of the reply.
    Reply(u64, u64, wire::SealedReply),
}

struct QueuedFrame {
    /// A stream id, or a phone's request id.
    id: u64,
    /// What is unsent of an encoded `PeerFrame`, or the ciphertext of a phone's last reply.
    data: Bytes,
    is_started: bool,
    queue_time: Duration,
}

impl QueuedFrame {
    fn compute_order(&self) -> Duration {
        self.queue_time + Duration::from_secs_f64(self.data.len() as f64 / ORDER_BYTES_PER_SECOND)
    }
}

#[derive(Default)]
struct Queue {
    frames: VecDeque<QueuedFrame>,
    byte_count: usize,
}

pub(crate) struct Bulk {
    own_id: RelayId,
    directory: Arc<Directory>,
    /// None is empty.
    queues: BTreeMap<Destination, Queue>,
    queued_bytes: usize,
    last_served: Option<Destination>,
    links: BTreeMap<RelayId, Link>,
    /// The peers whose last acknowledgement was late, and when it came.
    late_times: BTreeMap<RelayId, Duration>,
    /// When each peer's last fragment came.
    arrival_times: BTreeMap<RelayId, Duration>,
    bytes_per_second: f64,
    budget: TokenBucket,
    /// Whether frames draw on `budget`. They do not while it is full and no shard waits, which saves measuring them.
    is_metering: bool,
    lacks_spare_bytes: bool,
    reassembler: Reassembler<RelayId>,
    reads: Reads,
}

fn create_bucket(bytes_per_second: f64) -> TokenBucket {
    TokenBucket::new(Rate { per_second: bytes_per_second, burst: bytes_per_second * BURST_DURATION.as_secs_f64() })
}

pub(crate) fn create_backlog_rejection() -> Rejection {
    Rejection::new(RejectionCode::Overloaded, "the relay's downlink has a backlog of shards")
}

/// With the headers of TLS, TCP and IP.
fn estimate_link_bytes(frame_bytes: usize) -> f64 {
    (frame_bytes + frame_bytes / 16 + 40) as f64
}

impl Bulk {
    pub fn new(own_id: RelayId, directory: Arc<Directory>) -> Self {
        let mut bulk = Self {
            own_id,
            directory: directory.clone(),
            queues: BTreeMap::new(),
            queued_bytes: 0,
            last_served: None,
            links: BTreeMap::new(),
            late_times: BTreeMap::new(),
            arrival_times: BTreeMap::new(),
            bytes_per_second: 0.0,
            budget: create_bucket(1.0),
            is_metering: false,
            lacks_spare_bytes: false,
            reassembler: Reassembler::new(FrameLimits::PEER.max_inbound_frame_bytes),
            reads: Reads::new(),
        };
        bulk.handle_timeout(Duration::ZERO, &directory, OwnLimits::default());
        bulk
    }

    /// Follows the relays' bandwidths, and drops the frames that nobody waits for any more.
    pub fn handle_timeout(&mut self, uptime: Duration, directory: &Arc<Directory>, own_limits: OwnLimits) {
        (self.directory, self.lacks_spare_bytes) = (directory.clone(), own_limits.lacks_spare_bytes);
        let configured = own_limits.capacity.map_or(f64::MAX, wire::Capacity::compute_byte_rate);
        let bytes_per_second = MAX_UTILIZATION * self.get_bandwidth(self.own_id).min(configured);
        if std::mem::replace(&mut self.bytes_per_second, bytes_per_second) != bytes_per_second {
            self.budget = create_bucket(bytes_per_second);
            self.reads.set_rate(bytes_per_second * MAX_INBOUND_UTILIZATION / MAX_UTILIZATION);
        }
        for destination in Vec::from_iter(self.queues.keys().copied()) {
            self.retain_frames(destination, |frame| uptime < frame.queue_time + MAX_QUEUE_DELAY);
        }
    }

    /// In bytes per second.
    fn get_bandwidth(&self, relay_id: RelayId) -> f64 {
        self.directory.get_relay(relay_id).map_or(wire::Capacity::DEFAULT, |it| it.get_own_limit()).compute_byte_rate()
    }

    fn get_link_rate(&self, peer: RelayId) -> f64 {
        (MAX_PEER_UTILIZATION * self.get_bandwidth(peer)).min(self.bytes_per_second)
    }

    /// Refuses a further frame for `destination`, if its queue or all queues together are too long.
    pub fn check_room(&self, destination: Destination) -> Result<(), Rejection> {
        let own_bytes = self.queues.get(&destination).map_or(0, |queue| queue.byte_count);
        let to_limit = |bytes_per_second: f64| (bytes_per_second * MAX_PLANNED_DELAY.as_secs_f64()) as usize;
        let max_own_bytes = match destination {
            Destination::Peer(peer) if peer == self.own_id => return Ok(()),
            Destination::Peer(peer) => to_limit(self.get_link_rate(peer)),
            Destination::Phone(_) => usize::MAX,
        };
        let max_bytes = to_limit(self.bytes_per_second).min(MAX_QUEUED_BYTES);
        if self.lacks_spare_bytes || own_bytes >= max_own_bytes || self.queued_bytes + own_bytes >= max_bytes {
            return Err(Rejection::new(RejectionCode::Overloaded, "the relay has no bandwidth to spare for shards"));
        }
        Ok(())
    }

    /// Queues a frame of `stream_id`. The caller has made [`Self::check_room`].
    pub fn queue_frame(&mut self, uptime: Duration, peer: RelayId, stream_id: u64, body: Body) {
        let (data, rate) = (wire::PeerFrame { body: Some(body) }.encode_to_vec().into(), self.get_link_rate(peer));
        self.links.entry(peer).or_insert_with(|| Link::new(rate)).set_rate(rate);
        self.push_frame(Destination::Peer(peer), stream_id, data, uptime);
    }

    /// Queues the last reply to a phone's request. The caller has made [`Self::check_room`].
    pub fn queue_reply(&mut self, uptime: Duration, connection: u64, request_id: u64, ciphertext: &[u8]) {
        self.reads.record_reply(ciphertext.len());
        // The copy lets go of the target's frame, which can be padded.
        self.push_frame(Destination::Phone(connection), request_id, Bytes::copy_from_slice(ciphertext), uptime);
    }

    /// Refuses a read of `connection` as [`Self::check_room`] does, and a new download that a larger relay would carry sooner.
    pub fn check_read(&self, uptime: Duration, connection: u64) -> Result<(), Rejection> {
        if self.reads.has_backlog(uptime, connection) && self.is_small_relay() {
            return Err(create_backlog_rejection());
        }
        self.check_room(Destination::Phone(connection))
    }

    /// Returns the target and the stream id of each queued read that a larger relay would carry sooner.
    pub fn list_starved_reads(&self, uptime: Duration) -> Vec<(RelayId, u64)> {
        let keys = Vec::from_iter(self.reads.list_starved_streams(uptime));
        if !keys.is_empty() && self.is_small_relay() { keys } else { Vec::new() }
    }

    /// Whether relays with at least twice its bandwidth have [`MIN_LARGER_SHARE`] of the total. Among equal relays, a
    /// refusal would only cost the phone another connection and another proof.
    fn is_small_relay(&self) -> bool {
        let relays = self.directory.relays().filter(|relay| relay.is_staying());
        let (bandwidths, own_bandwidth) =
            (Vec::from_iter(relays.map(|relay| self.get_bandwidth(relay.id))), self.get_bandwidth(self.own_id));
        let larger_total: f64 = bandwidths.iter().filter(|&&bandwidth| bandwidth >= 2.0 * own_bandwidth).sum();
        larger_total >= MIN_LARGER_SHARE * bandwidths.iter().sum::<f64>()
    }

    /// Queues a phone's read of a shard until the downlink has room for the reply.
    pub fn queue_read(&mut self, uptime: Duration, connection: u64, target: RelayId, open: wire::StreamOpen) {
        self.reads.push_read(uptime, connection, target, open);
    }

    /// Notes `byte_count` bytes of a phone's upload, for which reads wait.
    pub fn record_upload(&mut self, uptime: Duration, byte_count: usize) {
        self.reads.record_arrival(uptime, byte_count);
    }

    fn push_frame(&mut self, destination: Destination, id: u64, data: Bytes, queue_time: Duration) {
        let queue = self.queues.entry(destination).or_default();
        queue.byte_count += data.len();
        self.queued_bytes += data.len();
        let frame = QueuedFrame { id, data, is_started: false, queue_time };
        let is_ahead = |other: &QueuedFrame| other.is_started || other.compute_order() <= frame.compute_order();
        queue.frames.insert(queue.frames.iter().rposition(is_ahead).map_or(0, |index| index + 1), frame);
    }

    fn retain_frames(&mut self, destination: Destination, is_kept: impl Fn(&QueuedFrame) -> bool) {
        let Some(mut queue) = self.queues.remove(&destination) else { return };
        queue.frames.retain(is_kept);
        let byte_count = queue.frames.iter().map(|frame| frame.data.len()).sum();
        self.queued_bytes -= std::mem::replace(&mut queue.byte_count, byte_count) - byte_count;
        if !queue.frames.is_empty() {
            self.queues.insert(destination, queue);
        }
    }

    /// Drops the frames with `id`, even one of which fragments have left.
    pub fn cancel_frames(&mut self, destination: Destination, id: u64) {
        self.retain_frames(destination, |frame| frame.id != id);
        if let Destination::Peer(peer) = destination {
            self.reads.cancel_read(peer, id);
        }
    }

    /// Forgets a link or a connection that is gone.
    pub fn remove_destination(&mut self, destination: Destination) {
        self.retain_frames(destination, |_| false);
        if let Destination::Peer(peer) = destination {
            self.links.remove(&peer);
            self.arrival_times.remove(&peer);
            self.reassembler.remove_link(&peer);
        }
    }

    /// Charges a frame that leaves the relay, whether or not it came from here.
    pub fn record_frame(&mut self, uptime: Duration, frame: &impl Message) {
        if self.is_metering && self.budget.get_refill_delay(uptime) < Some(MAX_DEBT_DURATION) {
            self.budget.charge(uptime, estimate_link_bytes(frame.encoded_len()));
        }
    }

    /// Takes what the budget and the links allow now. Also returns the delay after which more may follow without an event.
    pub fn take_outputs(&mut self, uptime: Duration) -> (Vec<Output>, Option<Duration>) {
        self.is_metering = !self.queues.is_empty() || (self.is_metering && !self.budget.is_full(uptime));
        let reads = std::iter::from_fn(|| self.reads.take_read(uptime));
        let mut outputs = Vec::from_iter(reads.map(|(target, open)| Output::Read(target, open)));
        let mut balance = self.budget.get_balance(uptime);
        while balance >= 0.0
            && let Some(destination) = self.find_next_destination(uptime)
        {
            let (output, byte_count) = self.take_output(uptime, destination);
            balance -= estimate_link_bytes(byte_count);
            outputs.push(output);
        }
        let get_delay = |destination: &Destination| match destination {
            Destination::Peer(peer) => self.links[peer].get_delay(uptime),
            Destination::Phone(_) => Some(Duration::ZERO),
        };
        let budget_delay = Duration::from_secs_f64((-balance).max(0.0) / self.bytes_per_second);
        let delay = self.queues.keys().filter_map(get_delay).min().map(|delay| delay.max(budget_delay));
        (outputs, delay.into_iter().chain(self.reads.get_delay(uptime)).min())
    }

    fn find_next_destination(&self, uptime: Duration) -> Option<Destination> {
        let start = self.last_served.map_or(Bound::Unbounded, Bound::Excluded);
        let destinations = self.queues.range((start, Bound::Unbounded)).chain(&self.queues).map(|(&key, _)| key);
        destinations.take(self.queues.len()).find(|destination| match destination {
            Destination::Peer(peer) => self.links[peer].get_delay(uptime) == Some(Duration::ZERO),
            Destination::Phone(_) => true,
        })
    }

    /// Returns the next fragment or reply of `destination`, and its length.
    fn take_output(&mut self, uptime: Duration, destination: Destination) -> (Output, usize) {
        self.last_served = Some(destination);
        let queue = self.queues.get_mut(&destination).expect("the destination has a queue");
        let frame = queue.frames.front_mut().expect("no queue is empty");
        let previous_bytes = frame.data.len();
        let output = match destination {
            Destination::Peer(peer) => {
                let link = self.links.get_mut(&peer).expect("a peer with a queue has a link");
                let data = frame.data.split_to(previous_bytes.min(link.get_fragment_bytes()));
                let (sequence, is_last) = (link.start_flight(uptime, data.len()), frame.data.is_empty());
                let is_first = !std::mem::replace(&mut frame.is_started, true);
                Output::Fragment(peer, wire::Fragment { sequence, data, is_first, is_last })
            }
            Destination::Phone(connection) => {
                let piece_bytes = (self.bytes_per_second * PIECE_DURATION.as_secs_f64()) as usize;
                let piece_bytes = piece_bytes.clamp(*PIECE_BYTES.start(), *PIECE_BYTES.end());
                let ciphertext = frame.data.split_to(previous_bytes.min(piece_bytes));
                Output::Reply(
                    connection,
                    frame.id,
                    wire::SealedReply { ciphertext, is_last: frame.data.is_empty(), is_deferrable: false },
                )
            }
        };
        let byte_count = previous_bytes - frame.data.len();
        queue.byte_count -= byte_count;
        self.queued_bytes -= byte_count;
        queue.frames.pop_front_if(|frame| frame.data.is_empty());
        if queue.frames.is_empty() {
            self.queues.remove(&destination);
        }
        (output, byte_count)
    }

    /// `round_trip` is that of the pings to `peer`.
    pub fn handle_acknowledgement(&mut self, uptime: Duration, peer: RelayId, sequence: u64, round_trip: Duration) {
        let link = self.links.get_mut(&peer);
        if let Some(delay) = link.and_then(|link| link.handle_acknowledgement(uptime, sequence, round_trip)) {
            let is_kept = |other, time| delay > MAX_PROMPT_DELAY && other != peer && uptime < time + CONGESTION_PERIOD;
            self.late_times.retain(|&other, time| is_kept(other, *time));
            self.late_times.extend((delay > TARGET_DELAY).then_some((peer, uptime)));
        }
    }

    /// Returns the target and the id of each stream whose request waits here for a link that works.
    pub fn list_waiting_requests(&self, uptime: Duration) -> BTreeSet<(RelayId, u64)> {
        let works = |link: &Link| link.get_first_flight_time().is_none_or(|time| uptime < time + STALL_DURATION);
        let links = self.links.iter().filter(|(_, link)| works(link));
        let queues = links.filter_map(|(&peer, _)| Some((peer, self.queues.get(&Destination::Peer(peer))?)));
        let frames = queues.flat_map(|(peer, queue)| queue.frames.iter().map(move |frame| (peer, frame.id)));
        frames.chain(self.reads.list_streams()).collect()
    }

    /// Whether shards are arriving from `peer`, so that a further one can be queued behind them.
    pub fn is_receiving(&self, uptime: Duration, peer: RelayId) -> bool {
        self.arrival_times.get(&peer).is_some_and(|&time| uptime < time + STALL_DURATION)
    }

    /// Whether frames queue on the relay's own link, in either direction. That may be slower than declared.
    pub fn is_congested(&self, uptime: Duration) -> bool {
        self.late_times.values().filter(|&&time| uptime < time + CONGESTION_PERIOD).count() >= MIN_LATE_PEERS
    }

    /// Returns the frame that `fragment` completes, if any.
    pub fn handle_fragment(
        &mut self,
        uptime: Duration,
        peer: RelayId,
        fragment: &wire::Fragment,
    ) -> Result<Option<Body>, Rejection> {
        self.arrival_times.insert(peer, uptime);
        match self.reassembler.add_fragment(peer, fragment)?.and_then(|frame| frame.body) {
            Some(Body::StreamOpen(open)) => {
                self.reads.record_arrival(uptime, open.sealed.len());
                Ok(Some(Body::StreamOpen(open)))
            }
            body @ (None | Some(Body::StreamReply(_) | Body::ShardRepair(_))) => Ok(body),
            Some(_) => Err(Rejection::malformed("bulk fragments carry a frame that belongs to no stream")),
        }
    }
}
