//! The other replicas: remote calls over the relay's links, and the last heartbeat of each.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use selkie_protocol::wire::{self, peer_frame, registry_message};
use selkie_protocol::{RelayId, Timestamp};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, timeout};

use super::Outbound;
use super::encoding::encode_message;
use super::messages::{Heartbeat, Message, PeerRequest, PeerResponse};
use crate::raft::Vote;

/// A replica that has sent no heartbeat for this long is unreachable.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A replica that has been silent for this long no longer keeps the others from removing its snapshot.
const PIN_TIMEOUT: Duration = Duration::from_secs(3600);
/// The requests of one replica that are in progress, with their answers.
pub const MAX_REQUEST_BYTES_PER_PEER: usize = 16 << 20;

/// The links to the other replicas.
pub struct Peers {
    own_id: RelayId,
    outbound: Outbound,
    /// Starts at a random value, so that an answer to an earlier process matches no call.
    next_call_id: AtomicU64,
    calls: Mutex<HashMap<(RelayId, u64), oneshot::Sender<PeerResponse>>>,
    /// The relays whose replication messages count.
    trusted_ids: Mutex<BTreeSet<RelayId>>,
    /// With the time of arrival. Has this replica's own too.
    heartbeats: Mutex<BTreeMap<RelayId, (Instant, Heartbeat)>>,
    request_budgets: Mutex<HashMap<RelayId, Arc<Semaphore>>>,
}

impl Peers {
    pub fn new(own_id: RelayId, outbound: Outbound) -> Self {
        let next_call_id = AtomicU64::new(rand::random());
        Self {
            own_id,
            outbound,
            next_call_id,
            calls: Mutex::default(),
            trusted_ids: Mutex::default(),
            heartbeats: Mutex::default(),
            request_budgets: Mutex::default(),
        }
    }

    /// Returns whether `relay_id` is a replica.
    pub fn is_trusted(&self, relay_id: RelayId) -> bool {
        self.trusted_ids.lock().contains(&relay_id)
    }

    /// Returns the other replicas.
    pub fn list_other_ids(&self) -> Vec<RelayId> {
        self.trusted_ids.lock().iter().copied().filter(|&id| id != self.own_id).collect()
    }

    /// Replaces the set of replicas.
    pub fn set_trusted(&self, relay_ids: BTreeSet<RelayId>) {
        self.heartbeats.lock().retain(|relay_id, _| relay_ids.contains(relay_id));
        *self.trusted_ids.lock() = relay_ids;
    }

    /// Sends `message` to `target`, unless the link is down.
    pub fn send_message(&self, target: RelayId, message: &Message) {
        let encoded = encode_message(message);
        let body = Some(match message {
            Message::Response { response: PeerResponse::SnapshotChunk(_), .. } => {
                registry_message::Body::BulkReplication(encoded)
            }
            _ => registry_message::Body::Replication(encoded),
        });
        (self.outbound)(
            target,
            wire::PeerFrame { body: Some(peer_frame::Body::Registry(wire::RegistryMessage { body })) },
        );
    }

    /// Sends `message` to every other replica.
    pub fn broadcast_message(&self, message: &Message) {
        for target in self.list_other_ids() {
            self.send_message(target, message);
        }
    }

    /// Returns the answer of `target`, or [`PeerResponse::Unavailable`] if none comes within `call_timeout`.
    pub async fn call_peer(&self, target: RelayId, request: PeerRequest, call_timeout: Duration) -> PeerResponse {
        let id = self.next_call_id.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        self.calls.lock().insert((target, id), sender);
        let _registration = CallRegistration { peers: self, key: (target, id) };
        let start_time = Instant::now();
        self.send_message(target, &Message::Request { id, request });
        match timeout(call_timeout, receiver).await {
            // A process that was paused finds a late answer ready before it sees the timer.
            Ok(Ok(response)) if start_time.elapsed() <= call_timeout => response,
            _ => PeerResponse::Unavailable,
        }
    }

    /// Completes the call that `response` answers.
    pub fn handle_response(&self, from: RelayId, id: u64, response: PeerResponse) {
        if let Some(sender) = self.calls.lock().remove(&(from, id)) {
            sender.send(response).ok();
        }
    }

    /// Reserves memory for a request of `from`, or returns `None` if its other requests leave too little.
    pub fn reserve_request_bytes(&self, from: RelayId, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        let mut budgets = self.request_budgets.lock();
        let budget = budgets.entry(from).or_insert_with(|| Arc::new(Semaphore::new(MAX_REQUEST_BYTES_PER_PEER)));
        budget.clone().try_acquire_many_owned(byte_count.try_into().ok()?).ok()
    }

    /// Returns the vote in each other replica's last heartbeat, however old.
    pub fn list_votes(&self) -> BTreeMap<RelayId, Option<Vote>> {
        let heartbeats = self.heartbeats.lock();
        heartbeats
            .iter()
            .filter(|&(&id, _)| id != self.own_id)
            .map(|(&id, (_, heartbeat))| (id, heartbeat.vote))
            .collect()
    }

    /// Returns the numbers of the snapshots that replicas have or are downloading.
    pub fn list_pinned_snapshots(&self) -> BTreeSet<u64> {
        let heartbeats = self.heartbeats.lock();
        let recent = heartbeats.values().filter(|(time, _)| time.elapsed() < PIN_TIMEOUT);
        recent.filter_map(|(_, heartbeat)| heartbeat.snapshot_number).collect()
    }

    /// Records a replica's heartbeat.
    pub fn record_heartbeat(&self, from: RelayId, heartbeat: Heartbeat) {
        self.heartbeats.lock().insert(from, (Instant::now(), heartbeat));
    }

    /// Returns whether the last heartbeat of `relay_id` is younger than `max_age` and says that its Raft runs.
    pub fn has_run_within(&self, relay_id: RelayId, max_age: Duration) -> bool {
        let heartbeats = self.heartbeats.lock();
        heartbeats
            .get(&relay_id)
            .is_some_and(|(time, heartbeat)| time.elapsed() < max_age && heartbeat.recovery_id.is_none())
    }

    /// Returns the last heartbeat of each reachable replica, this one included, with its time brought up to now.
    pub fn list_reachable(&self) -> BTreeMap<RelayId, Heartbeat> {
        let update_time = |(&relay_id, (arrival_time, heartbeat)): (&RelayId, &(Instant, Heartbeat))| {
            let age = arrival_time.elapsed();
            let time_ms = (Timestamp(heartbeat.time_ms) + age).0;
            (age < SILENCE_TIMEOUT).then(|| (relay_id, Heartbeat { time_ms, ..heartbeat.clone() }))
        };
        self.heartbeats.lock().iter().filter_map(update_time).collect()
    }
}

/// Forgets a call that times out or is cancelled.
struct CallRegistration<'a> {
    peers: &'a Peers,
    key: (RelayId, u64),
}

impl Drop for CallRegistration<'_> {
    fn drop(&mut self) {
        self.peers.calls.lock().remove(&self.key);
    }
}
