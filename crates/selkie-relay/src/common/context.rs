//! What all roles share: identity, time, randomness, peer health and the queue of actions.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::{
    Epoch, Network, PreparedRequests, RejectionCode, RelayId, RelayInfo, RelayKeys, SignatureChecker, Timestamp, wire,
};

use super::pauses::Pauses;
use super::task::TaskResult;
use super::timers::{Timer, Timers};
use crate::network::bulk::{Bulk, Destination};
use crate::network::cpu_loads::CpuLoads;
use crate::network::flow::{Flow, Subject};
use crate::network::peers::{Duty, Lateness, Liars, Peers};
use crate::{Action, ClientAction, Completion, Lane, Now, Services};

/// One item in this many is checked although something else vouches for it, which exposes a relay that lies.
const SPOT_CHECK_INTERVAL: u32 = 32;
/// A deferred attestation joins one among this many frames before it.
const MAX_MERGE_DISTANCE: usize = 16;
const MAX_MERGED_DIGEST_BYTES: usize = 1024;

/// Totals since the relay started. They hold nothing about a single member, phone or channel.
#[derive(Clone, Debug, Default)]
pub struct Counters {
    /// Message and admission proofs verified, valid or not.
    pub verified_proofs: u64,
    /// Messages that this relay coordinated to acceptance.
    pub accepted_messages: u64,
    /// Messages written to this relay's store.
    pub stored_messages: u64,
    /// Messages sent to subscribers and readers.
    pub deliveries: u64,
    /// Signatures on fanouts' registrations of inboxes that this relay's store has verified, valid or not.
    pub verified_registrations: u64,
    /// Parts of attachments that this relay coordinated to a certificate.
    pub certified_parts: u64,
    /// Shards written to this relay's disk.
    pub stored_shards: u64,
    /// Shards sent to readers.
    pub served_shards: u64,
    /// Phones' requests refused.
    pub rejections: BTreeMap<RejectionCode, u64>,
}

impl Counters {
    pub(crate) fn count_rejection(&mut self, code: RejectionCode) {
        *self.rejections.entry(code).or_default() += 1;
    }
}

/// State that the roles read, and that only [`Context`] and [`crate::Relay`] change.
pub(crate) struct ReadOnly<T>(T);

impl<T> ReadOnly<T> {
    /// Not for the roles or the chain, as `tests/architecture.rs` checks.
    pub fn get_writable(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<T> Deref for ReadOnly<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// No field passes a value from one role to another: [`crate::Relay`] does that, with their events and statuses.
pub(crate) struct Context {
    pub id: RelayId,
    pub keys: Arc<RelayKeys>,
    /// In the chain's newest directory. It says which of `keys` sign.
    pub own_entry: Option<Arc<RelayInfo>>,
    pub network: Arc<Network>,
    /// Network time, for epochs. It jumps when the clock is corrected.
    pub now: Timestamp,
    /// False until `now` rests on a majority of the roster's clocks. Freeze and delete nothing before that.
    pub is_clock_checked: bool,
    /// Monotonic time, for timeouts.
    pub uptime: Duration,
    pub pauses: Pauses,
    /// Whether the event loop is short of CPU time.
    pub is_busy: bool,
    pub cpu_loads: ReadOnly<CpuLoads>,
    pub rng: ChaCha12Rng,
    pub peers: ReadOnly<Peers>,
    pub flow: Flow,
    pub bulk: Bulk,
    pub checker: Arc<SignatureChecker>,
    pub prepared_requests: Arc<PreparedRequests>,
    pub counters: Counters,
    pub actions: VecDeque<Action>,
    /// Frames from one role to another of the same relay.
    pub loopback: VecDeque<Body>,
    /// For each peer, the frames that wait for another frame, and the uptime at which they leave without one.
    deferred: BTreeMap<RelayId, (Vec<Body>, Duration)>,
    pub timers: Timers,
    pub liars: ReadOnly<Liars>,
    /// The marks of the newest checkpoint.
    pub marked_ids: Vec<RelayId>,
    lateness: Lateness,
}

/// Appends the digests of `body` to those of `earlier`, and returns whether both are a store's attestations with room.
fn merge_attestations(earlier: &mut Body, body: &Body) -> bool {
    use wire::store_message::Body::Attestation;
    let (
        Body::Store(wire::StoreMessage { body: Some(Attestation(earlier)) }),
        Body::Store(wire::StoreMessage { body: Some(Attestation(added)) }),
    ) = (earlier, body)
    else {
        return false;
    };
    if earlier.digests.len() >= MAX_MERGED_DIGEST_BYTES {
        return false;
    }
    earlier.digests = [&earlier.digests[..], &added.digests].concat().into();
    true
}

impl Context {
    pub fn new(network: Arc<Network>, keys: Arc<RelayKeys>, random_seed: [u8; 32], now: Now) -> Self {
        let id = keys.relay_id();
        Self {
            id,
            keys,
            own_entry: None,
            bulk: Bulk::new(id, network.genesis.clone()),
            network,
            now: now.wall_time,
            is_clock_checked: false,
            uptime: now.uptime,
            pauses: Pauses::default(),
            is_busy: false,
            cpu_loads: ReadOnly(CpuLoads::default()),
            rng: ChaCha12Rng::from_seed(random_seed),
            peers: ReadOnly(Peers::new(id, ChaCha12Rng::from_seed(selkie_protocol::hash_bytes(&random_seed)))),
            flow: Flow::new(),
            checker: Arc::new(SignatureChecker::with_tables()),
            prepared_requests: Arc::default(),
            counters: Counters::default(),
            actions: VecDeque::new(),
            loopback: VecDeque::new(),
            deferred: BTreeMap::new(),
            timers: Timers::new(),
            liars: ReadOnly(Liars::default()),
            marked_ids: Vec::new(),
            lateness: Lateness::default(),
        }
    }

    /// The keys with which this relay signs in `epoch`.
    pub fn select_keys(&self, epoch: Epoch) -> &RelayKeys {
        self.keys.select_for_epoch(self.own_entry.as_deref(), epoch)
    }

    /// The uptime without pauses, for a timeout whose expiry is a verdict about a peer.
    pub fn get_run_time(&self) -> Duration {
        self.pauses.get_run_time(self.uptime)
    }

    /// Sends a frame to any relay, this one included. Without a link the frame is dropped.
    pub fn send(&mut self, relay_id: RelayId, body: Body) {
        let (deferred, _) = self.deferred.remove(&relay_id).unwrap_or_default();
        deferred.into_iter().chain([body]).for_each(|body| self.queue_frame(relay_id, body));
    }

    /// Like [`Self::send`], for a frame that can hold a payload or must follow one of the same `subject`.
    pub fn send_payload(&mut self, relay_id: RelayId, subject: Subject, body: Body) {
        if let Some(body) = self.queue_large_frame(relay_id, subject, body) {
            self.send(relay_id, body);
        }
    }

    /// Passes `body` to flow control, which needs the link's round trip, or returns it.
    pub fn queue_large_frame(&mut self, relay_id: RelayId, subject: Subject, body: Body) -> Option<Body> {
        if self.peers.get_min_round_trip(relay_id).is_none() {
            return Some(body);
        }
        self.flow.queue_frame(self.uptime, relay_id, subject, body)
    }

    /// Like [`Self::send_payload`], for a frame with a shard. The caller has made [`Bulk::check_room`].
    pub fn send_shard(&mut self, relay_id: RelayId, stream_id: u64, body: Body) {
        match relay_id != self.id && self.peers.is_linked(relay_id) {
            true => self.bulk.queue_frame(self.uptime, relay_id, stream_id, body),
            false => self.send(relay_id, body),
        }
    }

    /// Drops the frames of a stream that still wait for the link to `peer`.
    pub fn cancel_frames(&mut self, peer: RelayId, stream_id: u64) {
        self.flow.cancel_frames(peer, Subject::Stream(stream_id));
        self.bulk.cancel_frames(Destination::Peer(peer), stream_id);
    }

    /// Whether a frame of `subject` is on its way here over a slow link.
    pub fn is_in_transit(&self, subject: Subject) -> bool {
        self.peers.are_links_slow() && self.flow.notices.is_announced(self.uptime, subject)
    }

    /// Sends a frame in the packet of the next one to the same relay, or after `max_delay`.
    pub fn defer(&mut self, relay_id: RelayId, body: Body, max_delay: Duration) {
        let (frames, deadline) = self.deferred.entry(relay_id).or_insert((Vec::new(), Duration::MAX));
        if !frames.iter_mut().rev().take(MAX_MERGE_DISTANCE).any(|earlier| merge_attestations(earlier, &body)) {
            frames.push(body);
        }
        *deadline = (self.uptime + max_delay).min(*deadline);
        self.set_timer(Timer::DeferredFrames, self.uptime + max_delay);
    }

    pub fn send_overdue_frames(&mut self) {
        let overdue: Vec<_> = self.deferred.extract_if(.., |_, (_, deadline)| *deadline <= self.uptime).collect();
        for (relay_id, (frames, _)) in overdue {
            frames.into_iter().for_each(|body| self.queue_frame(relay_id, body));
        }
        let next_deadline = self.deferred.values().map(|&(_, deadline)| deadline).min();
        self.set_timer(Timer::DeferredFrames, next_deadline.unwrap_or(Duration::MAX));
    }

    fn queue_frame(&mut self, relay_id: RelayId, body: Body) {
        if relay_id == self.id && !matches!(body, Body::Registry(_) | Body::Tokens(_)) {
            self.loopback.push_back(body);
        } else if relay_id == self.id || self.peers.0.record_send(relay_id, &body, self.uptime) {
            self.actions.push_back(Action::Send(relay_id, wire::PeerFrame { body: Some(body) }));
        }
    }

    /// Has `timer` expire by the uptime `deadline`.
    pub fn set_timer(&mut self, timer: Timer, deadline: Duration) {
        self.timers.set_deadline(timer, deadline);
    }

    /// Has `timer` expire at the next opportunity, for an event that may have given its handler work.
    pub fn trigger_timer(&mut self, timer: Timer) {
        self.set_timer(timer, self.uptime);
    }

    /// Returns whether `timer` has expired, and if so clears it for its handler.
    pub fn take_timer(&mut self, timer: Timer) -> bool {
        let has_expired = self.timers.has_expired(timer, self.uptime, self.now);
        if has_expired {
            self.timers.activate(timer);
        }
        has_expired
    }

    /// Whether the uptime has reached `time`. If not, the calling `handle_timeout` or `flush` runs again then.
    pub fn is_due(&mut self, time: Duration) -> bool {
        if self.uptime < time {
            self.set_timer(self.timers.active, time);
        }
        self.uptime >= time
    }

    /// Like [`Self::is_due`], for a network time.
    pub fn has_reached(&mut self, time: Timestamp) -> bool {
        self.now >= time || self.is_due(self.uptime + time.duration_since(self.now))
    }

    /// Whether to check an item from `sender` that another relay or a phone checks too.
    pub fn needs_spot_check(&mut self, sender: RelayId) -> bool {
        sender != self.id && (self.has_lied(sender) || self.rng.random_ratio(1, SPOT_CHECK_INTERVAL))
    }

    fn has_lied(&self, relay_id: RelayId) -> bool {
        self.liars.is_caught(relay_id) || self.liars.is_confirmed(self.uptime, relay_id)
    }

    /// Has everything from `relay_id` checked from now on, and tells the other relays.
    pub fn record_lie(&mut self, relay_id: RelayId) {
        if relay_id != self.id && self.liars.0.record_lie(self.uptime, relay_id) {
            let report = wire::FailureReport { relay_ids: Vec::new(), liar_id: Some(relay_id.0) };
            for peer in Vec::from_iter(self.peers.list_reachable().chain([self.id])) {
                self.send(peer, Body::FailureReport(report.clone()));
            }
        }
    }

    /// Has `relay_id` pinged at once, because an answer from it is overdue.
    pub fn probe_link(&mut self, relay_id: RelayId) {
        self.peers.0.probe_link(relay_id);
    }

    /// Notes that a message has waited for `relay_id`, and has then succeeded without its part.
    pub fn record_lateness(&mut self, relay_id: RelayId, duty: Duty) {
        self.lateness.record_failure(self.uptime, relay_id, duty);
    }

    /// Whether `relay_id` is the last choice for `duty`, because it has lied, is marked or is often late.
    pub fn is_demoted(&self, relay_id: RelayId, duty: Duty) -> bool {
        self.has_lied(relay_id)
            || self.marked_ids.contains(&relay_id)
            || self.lateness.is_late(self.uptime, relay_id, duty)
    }

    /// Acts on a phone's connection.
    pub fn act_on_client(&mut self, action: ClientAction) {
        self.actions.push_back(Action::Client(action));
    }

    /// Runs `task` on `lane`. Its result comes back to the `handle_completion` of the role whose type it has.
    pub fn spawn<C: TaskResult>(&mut self, lane: Lane, task: impl FnOnce(&Services) -> C + Send + 'static) {
        self.actions.push_back(Action::Spawn(lane, Box::new(|services| Completion(Box::new(task(services))))));
    }
}
