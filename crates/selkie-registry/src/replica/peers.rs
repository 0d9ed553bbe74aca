//! The other replicas: remote calls over the relay's links, and the last heartbeat of each.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use selkie_protocol::wire::{self, peer_frame, registry_message};
use selkie_protocol::{RelayId, Timestamp};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::Outbound;
use super::messages::{Heartbeat, Message, PeerRequest, PeerResponse};
use crate::codec;
use crate::raft::snapshot_store::Descriptor;

/// A replica that has sent no heartbeat for this long is unreachable.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const CHUNK_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CHUNKS_IN_FLIGHT: usize = 4;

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
        }
    }

    /// Returns whether `relay_id` is a replica.
    pub fn is_trusted(&self, relay_id: RelayId) -> bool {
        self.trusted_ids.lock().contains(&relay_id)
    }

    /// Replaces the set of replicas.
    pub fn set_trusted(&self, relay_ids: BTreeSet<RelayId>) {
        self.heartbeats.lock().retain(|relay_id, _| relay_ids.contains(relay_id));
        *self.trusted_ids.lock() = relay_ids;
    }

    /// Sends `message` to `target`, unless the link is down.
    pub fn send_message(&self, target: RelayId, message: &Message) {
        let body = Some(registry_message::Body::Replication(codec::encode(message).into()));
        (self.outbound)(
            target,
            wire::PeerFrame { body: Some(peer_frame::Body::Registry(wire::RegistryMessage { body })) },
        );
    }

    /// Sends `message` to every other replica.
    pub fn broadcast_message(&self, message: &Message) {
        let targets = self.trusted_ids.lock().clone();
        for target in targets.into_iter().filter(|&target| target != self.own_id) {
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

    /// Pulls the chunks of a snapshot from `source`, in order.
    pub fn fetch_chunks(
        &self,
        source: RelayId,
        descriptor: &Descriptor,
    ) -> impl Stream<Item = io::Result<Bytes>> + use<'_> {
        let number = descriptor.get_number();
        let fetch_chunk = move |index| async move {
            match self.call_peer(source, PeerRequest::GetSnapshotChunk { number, index }, CHUNK_TIMEOUT).await {
                PeerResponse::SnapshotChunk(chunk) => Ok(chunk),
                _ => Err(io::Error::other(format!("replica {source} did not send chunk {index} of snapshot {number}"))),
            }
        };
        stream::iter(0..descriptor.chunk_count).map(fetch_chunk).buffered(MAX_CHUNKS_IN_FLIGHT)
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
