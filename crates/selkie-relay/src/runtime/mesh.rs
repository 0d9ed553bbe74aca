//! Keeps one link to every relay in the directory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::{Directory, Epoch, RelayId, RelayInfo, compute_backoff, wire};
use selkie_transport::{FrameClass, FrameSender, abort_slowest_connections};
use tracing::{debug, error, warn};

use super::Shared;
use super::dial_back::MIN_REQUEST_INTERVAL;
use super::link::{HELLO, dial_back, dial_link};
use crate::Event;

/// How often the driver calls [`Mesh::maintain_links`].
pub(super) const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
/// A link closes after this long without a frame while a ping is unanswered.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// A link that has been silent for less than this is kept when the same relay connects again.
const DUPLICATE_WINDOW: Duration = Duration::from_secs(2);
const MIN_REDIAL_DELAY: Duration = Duration::from_millis(100);
/// A relay that restarts dials by itself, so this delay matters only after a partition.
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(2);
/// The same for a relay that stays and dials a departed one. If that still runs, it dials every relay at the usual rate.
const DEPARTED_REDIAL_DELAY: Duration = Duration::from_secs(60);
/// Dials started per maintenance, so that handshakes with hundreds of relays do not stall the relay.
const MAX_DIALS_PER_MAINTENANCE: usize = 32;
/// Unsent and partly received frames of all links together. Beyond it, the links that hold the most are closed.
const MAX_TOTAL_BUFFERED_BYTES: usize = 64 << 20;

struct Link {
    id: u64,
    sender: FrameSender,
    /// Counted in maintenance intervals, so that a stall of this relay closes no link.
    silence: Duration,
    /// Counted in the same way, while a ping is unanswered.
    ping_age: Option<Duration>,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.sender.abort();
    }
}

struct Peer {
    info: Arc<RelayInfo>,
    link: Option<Link>,
    /// `None` while a dialing task runs.
    next_dial_time: Option<Duration>,
    /// Since the last link.
    dial_count: u32,
    /// Its requests for a dial are ignored until then.
    next_dial_back_time: Duration,
}

pub(super) struct Mesh {
    shared: Arc<Shared>,
    directory: Option<Arc<Directory>>,
    /// That of the network file.
    file_directory: Arc<Directory>,
    peers: BTreeMap<RelayId, Peer>,
}

impl Mesh {
    pub(super) fn new(shared: Arc<Shared>, file_directory: Arc<Directory>) -> Self {
        Self { shared, directory: None, file_directory, peers: BTreeMap::new() }
    }

    pub(super) fn count_links(&self) -> usize {
        self.list_linked_relays().count()
    }

    pub(super) fn list_linked_relays(&self) -> impl Iterator<Item = RelayId> {
        self.peers.iter().filter(|(_, peer)| peer.link.is_some()).map(|(&relay_id, _)| relay_id)
    }

    /// Notes that `frame` is about to be sent to `relay_id`, and returns the id of the link, if there is one.
    pub(super) fn record_send(&mut self, relay_id: RelayId, frame: &wire::PeerFrame) -> Option<u64> {
        let link = self.peers.get_mut(&relay_id)?.link.as_mut()?;
        if matches!(frame.body, Some(Body::Ping(_))) {
            link.ping_age = Some(Duration::ZERO);
        }
        Some(link.id)
    }

    /// Notes a frame on `link_id`, and returns whether that is the relay's current link.
    pub(super) fn record_frame(&mut self, relay_id: RelayId, link_id: u64, frame: &wire::PeerFrame) -> bool {
        let link = self.peers.get_mut(&relay_id).and_then(|peer| peer.link.as_mut());
        let Some(link) = link.filter(|link| link.id == link_id) else { return false };
        link.silence = Duration::ZERO;
        link.ping_age.take_if(|_| matches!(frame.body, Some(Body::Pong(_))));
        true
    }

    /// Serves the request of `relay_id` to be dialed.
    pub(super) fn handle_dial_back(&mut self, relay_id: RelayId, uptime: Duration) {
        if let Some(peer) = self.peers.get_mut(&relay_id).filter(|peer| uptime >= peer.next_dial_back_time)
            && let Some(link) = &peer.link
            && self.shared.send_limiter.get_connect_delay().is_none()
        {
            peer.next_dial_back_time = uptime + MIN_REQUEST_INTERVAL;
            self.shared.spawn(dial_back(
                self.shared.clone(),
                peer.info.clone(),
                self.file_directory.clone(),
                link.sender.clone(),
            ));
        }
    }

    /// Takes or refuses a new link, and returns the events for the core.
    pub(super) fn handle_link_opened(
        &mut self,
        relay_id: RelayId,
        public_key: &[u8; 32],
        link_id: u64,
        sender: FrameSender,
    ) -> Vec<Event> {
        let link = Link { id: link_id, sender, silence: Duration::ZERO, ping_age: None };
        // The handshake can precede a rotation.
        let peer = self.peers.get_mut(&relay_id).filter(|peer| peer.info.public_key.as_bytes() == public_key);
        let Some(peer) = peer else { return Vec::new() };
        if self.shared.relay_id < relay_id {
            let is_duplicate = peer.link.as_ref().is_some_and(|link| link.silence < DUPLICATE_WINDOW);
            if is_duplicate || link.sender.send_frame_as(FrameClass::Control, &HELLO).is_err() {
                return Vec::new();
            }
        }
        debug!(relay = %relay_id, "the link is up");
        peer.dial_count = 0;
        let replaced = peer.link.replace(link).map(|_| Event::LinkDown(relay_id));
        replaced.into_iter().chain([Event::LinkUp(relay_id)]).collect()
    }

    pub(super) fn handle_link_closed(&mut self, relay_id: RelayId, link_id: u64) -> Option<Event> {
        self.peers.get_mut(&relay_id)?.link.take_if(|link| link.id == link_id)?;
        debug!(relay = %relay_id, "the link is down");
        Some(Event::LinkDown(relay_id))
    }

    /// The task that dialed `relay_id` has failed, or its link has closed.
    pub(super) fn handle_dial_ended(&mut self, relay_id: RelayId, uptime: Duration, epoch: Epoch) {
        let Some(peer) = self.peers.get_mut(&relay_id) else { return };
        let has_departed =
            |relay: &Arc<RelayInfo>| !relay.is_staying() && relay.has_departed(epoch.previous().previous());
        let own_entry = self.directory.as_ref().and_then(|directory| directory.get_relay(self.shared.relay_id));
        let is_slow = has_departed(&peer.info) && !own_entry.is_some_and(has_departed);
        let max_delay = if is_slow { DEPARTED_REDIAL_DELAY } else { MAX_REDIAL_DELAY };
        let delay = compute_backoff(peer.dial_count, MIN_REDIAL_DELAY..max_delay);
        peer.next_dial_time = Some(uptime + delay.mul_f64(rand::random_range(0.5..1.0)));
        peer.dial_count += 1;
    }

    /// Follows `directory`, closes silent and backlogged links, and dials missing ones. Returns the events for the core.
    pub(super) fn maintain_links(&mut self, directory: &Arc<Directory>, uptime: Duration) -> Vec<Event> {
        let mut events = self.follow_directory(directory, uptime);
        self.abort_slowest_links();
        let (mut dial_count, may_dial) = (0, self.shared.send_limiter.get_connect_delay().is_none());
        for (&relay_id, peer) in &mut self.peers {
            if let Some(link) = &mut peer.link {
                link.silence += MAINTENANCE_INTERVAL;
                link.ping_age = link.ping_age.map(|age| age + MAINTENANCE_INTERVAL);
                if link.ping_age.is_some_and(|age| age.min(link.silence) > SILENCE_TIMEOUT) {
                    debug!(relay = %relay_id, "closing the silent link");
                    peer.link = None;
                    events.push(Event::LinkDown(relay_id));
                }
            } else if may_dial
                && dial_count < MAX_DIALS_PER_MAINTENANCE
                && peer.next_dial_time.take_if(|time| *time <= uptime).is_some()
            {
                dial_count += 1;
                let link_id = self.shared.socket_groups.allocate_id();
                let dial = dial_link(self.shared.clone(), link_id, peer.info.clone(), self.file_directory.clone());
                self.shared.spawn_connection(link_id, dial);
            }
        }
        events
    }

    fn abort_slowest_links(&self) {
        let senders = self.peers.values().filter_map(|peer| Some(&peer.link.as_ref()?.sender));
        let link_count = abort_slowest_connections(senders, MAX_TOTAL_BUFFERED_BYTES);
        if link_count > 0 {
            warn!(link_count, max_bytes = MAX_TOTAL_BUFFERED_BYTES, "closing the links with the longest send queues");
        }
    }

    fn follow_directory(&mut self, directory: &Arc<Directory>, uptime: Duration) -> Vec<Event> {
        if self.directory.replace(directory.clone()).is_some_and(|previous| previous.hash() == directory.hash()) {
            return Vec::new();
        }
        self.shared.known_relays.write().follow_directory(directory, &self.file_directory);
        if let Some(own_entry) = directory.get_relay(self.shared.relay_id)
            && !self.shared.endpoint.select_key(own_entry.public_key.as_bytes())
        {
            error!(
                "the directory has a newer key for this relay than key_file had at the start; restart with the newest key_file"
            );
        }
        let mut events = Vec::new();
        for info in directory.relays().filter(|info| info.id != self.shared.relay_id) {
            // The lower id dials first, which avoids most duplicates when both relays learn of each other at once.
            let first_dial_time = if self.shared.relay_id < info.id { uptime } else { uptime + MIN_REDIAL_DELAY };
            let create_peer = || Peer {
                info: info.clone(),
                link: None,
                next_dial_time: Some(first_dial_time),
                dial_count: 0,
                next_dial_back_time: uptime,
            };
            let peer = self.peers.entry(info.id).or_insert_with(create_peer);
            // The other end can be a thief of the former key.
            let is_rotated = std::mem::replace(&mut peer.info, info.clone()).public_key != info.public_key;
            events.extend(peer.link.take_if(|_| is_rotated).map(|_| Event::LinkDown(info.id)));
        }
        let removed = self.peers.extract_if(.., |&relay_id, _| directory.get_relay(relay_id).is_none());
        events.extend(removed.filter(|(_, peer)| peer.link.is_some()).map(|(relay_id, _)| Event::LinkDown(relay_id)));
        events
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;
    use selkie_transport::{Connection, FrameLimits};

    use super::*;
    use crate::runtime::input_queue::create_input_queues;
    use crate::test_cluster::{Cluster, ClusterPlan, EPOCH};

    async fn create_mesh(network: &TestNetwork, relay_id: RelayId) -> Mesh {
        let keys = network.get_keys(relay_id);
        let shared = Shared::with_defaults(keys, create_input_queues().0);
        // The mesh then dials nothing.
        shared.stop_tasks().await;
        Mesh::new(Arc::new(shared), network.network.genesis.clone())
    }

    #[tokio::test]
    async fn silent_link_closes_only_while_a_ping_is_unanswered() {
        let network = TestNetwork::new(5);
        let (directory, peer_id) = (&network.network.genesis, network.relay_keys[1].relay_id());
        let mut mesh = create_mesh(&network, network.relay_keys[0].relay_id()).await;
        let count_links_after_timeout = |mesh: &mut Mesh| {
            for _ in 0..=SILENCE_TIMEOUT.as_millis() / MAINTENANCE_INTERVAL.as_millis() {
                mesh.maintain_links(directory, Duration::ZERO);
            }
            mesh.count_links()
        };
        mesh.maintain_links(directory, Duration::ZERO);
        let connection = Connection::new(tokio::io::duplex(1024).0, FrameLimits::PEER);
        mesh.handle_link_opened(peer_id, network.relay_keys[1].public_key().as_bytes(), 0, connection.sender().clone());
        let [ping, pong] =
            [Body::Ping, Body::Pong].map(|wrap| wire::PeerFrame { body: Some(wrap(Default::default())) });

        for (answer, expected_count) in [(&pong, 1), (&ping, 0)] {
            mesh.record_send(peer_id, &ping);
            mesh.record_frame(peer_id, 0, answer);
            assert_eq!(count_links_after_timeout(&mut mesh), expected_count);
        }
    }

    #[tokio::test]
    async fn rotation_closes_and_refuses_the_links_of_the_former_key() {
        let network = TestNetwork::new(5);
        let (former, mut mesh) =
            (&network.relay_keys[1], create_mesh(&network, network.relay_keys[0].relay_id()).await);
        let (keys, rotated) = network.rotate_relay_key(1, Epoch(9));
        let open_link = |mesh: &mut Mesh, keys: &selkie_protocol::RelayKeys| {
            let sender = Connection::new(tokio::io::duplex(1024).0, FrameLimits::PEER);
            mesh.handle_link_opened(former.relay_id(), keys.public_key().as_bytes(), 0, sender.sender().clone());
            mesh.count_links()
        };
        mesh.maintain_links(&network.directory, Duration::ZERO);
        assert_eq!([&keys, former].map(|keys| open_link(&mut mesh, keys)), [0, 1]);
        mesh.maintain_links(&Arc::new(rotated), Duration::ZERO);
        assert_eq!([former, &keys].map(|keys| open_link(&mut mesh, keys)), [0, 1]);
    }

    #[tokio::test]
    async fn only_a_relay_that_stays_redials_a_departed_one_slowly() {
        let end_epoch = Epoch(EPOCH.0 + 2);
        let departures = vec![(0, end_epoch), (1, end_epoch)];
        let cluster = Cluster::start_with(ClusterPlan { departures, ..ClusterPlan::default() });
        let (stores, directory) = (cluster.list_stores(), Arc::new(cluster.directory));
        for (relay_id, is_slow) in [(stores[1], false), (stores[2], true)] {
            let mut mesh = create_mesh(&cluster.network, relay_id).await;
            mesh.maintain_links(&directory, Duration::ZERO);
            (0..20).for_each(|_| mesh.handle_dial_ended(stores[0], Duration::ZERO, Epoch(end_epoch.0 + 2)));
            assert_eq!(mesh.peers[&stores[0]].next_dial_time > Some(MAX_REDIAL_DELAY), is_slow);
        }
    }
}
