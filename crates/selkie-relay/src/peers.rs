//! Failure detection: which relays answer, how fast, and what they say about themselves.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::{RelayId, wire};

use crate::clock::ClockSample;

/// Ring neighbors share groups with this relay, so it needs their state before it has traffic for them.
const NEIGHBOR_PING_INTERVAL: Duration = Duration::from_millis(500);
/// A ping travels with the next frame to a peer once the last one is this old.
const ACTIVE_PING_INTERVAL: Duration = Duration::from_secs(1);
/// The same for a peer that has sent a frame within [`RECENT_FRAME_AGE`], which shows that it runs.
const HEARD_PING_INTERVAL: Duration = Duration::from_secs(3);
const RECENT_FRAME_AGE: Duration = Duration::from_millis(500);
const IDLE_PING_INTERVAL: Duration = Duration::from_secs(5);
/// A peer is unreachable after a ping has waited for twice its round trip and recent queue delay, plus this.
const PONG_SLACK: Duration = Duration::from_millis(300);
/// A peer whose other frames still arrive is busy, or cannot hear this relay. Its pong gets this long.
const BUSY_PONG_TIMEOUT: Duration = Duration::from_secs(2);
/// A tick counts for at most this long against a ping, so that a stall of this relay blames no peer.
const MAX_TICK_GAP: Duration = Duration::from_millis(75);
/// A slower round trip measures a pause, not the path or the peer's clock.
const MAX_SAMPLE_ROUND_TRIP: Duration = Duration::from_secs(1);
const UNKNOWN_ROUND_TRIP: Duration = Duration::from_millis(300);

struct Ping {
    sequence: u64,
    send_time: Duration,
    waited: Duration,
    /// The part of `waited` since the peer's last frame.
    silence: Duration,
}

#[derive(Default)]
struct Peer {
    is_reachable: bool,
    round_trip: Option<Duration>,
    /// The recent peak of a pong's delay beyond `round_trip`. Declaring a congested peer unreachable ends its streams,
    /// and their retries add to the congestion.
    queue_delay: Duration,
    clock_sample: Option<ClockSample>,
    heartbeat: wire::Heartbeat,
    ping: Option<Ping>,
    last_ping_time: Option<Duration>,
    last_frame_time: Duration,
}

impl Peer {
    fn is_ping_due(&self, uptime: Duration, interval: Duration) -> bool {
        self.ping.is_none() && self.last_ping_time.is_none_or(|time| uptime >= time + interval)
    }
}

/// The linked relays. Queries about this relay's own id describe it as reachable and at distance zero.
pub(crate) struct Peers {
    own_id: RelayId,
    /// What this relay says about itself.
    pub own_heartbeat: wire::Heartbeat,
    linked: BTreeMap<RelayId, Peer>,
    /// Peers and sequence numbers of the pings to send.
    due_pings: Vec<(RelayId, u64)>,
    ping_count: u64,
    last_tick_time: Duration,
}

impl Peers {
    pub fn new(own_id: RelayId) -> Self {
        Self {
            own_id,
            own_heartbeat: wire::Heartbeat::default(),
            linked: BTreeMap::new(),
            due_pings: Vec::new(),
            ping_count: 0,
            last_tick_time: Duration::ZERO,
        }
    }

    /// Whether `relay_id` answers pings.
    pub fn is_reachable(&self, relay_id: RelayId) -> bool {
        relay_id == self.own_id || self.linked.get(&relay_id).is_some_and(|peer| peer.is_reachable)
    }

    /// The other relays that answer pings, sorted by id.
    pub fn list_reachable(&self) -> impl Iterator<Item = RelayId> + Clone + '_ {
        self.linked.iter().filter(|(_, peer)| peer.is_reachable).map(|(&relay_id, _)| relay_id)
    }

    /// The other relays that answer pings, with their last heartbeats.
    pub fn list_heartbeats(&self) -> impl Iterator<Item = (RelayId, &wire::Heartbeat)> {
        self.linked.iter().filter(|(_, peer)| peer.is_reachable).map(|(&relay_id, peer)| (relay_id, &peer.heartbeat))
    }

    /// The last heartbeat of `relay_id`, if it is reachable.
    pub fn get_heartbeat(&self, relay_id: RelayId) -> Option<&wire::Heartbeat> {
        if relay_id == self.own_id {
            return Some(&self.own_heartbeat);
        }
        self.linked.get(&relay_id).filter(|peer| peer.is_reachable).map(|peer| &peer.heartbeat)
    }

    /// The smoothed round-trip time to `relay_id`.
    pub fn get_round_trip(&self, relay_id: RelayId) -> Duration {
        if relay_id == self.own_id {
            return Duration::ZERO;
        }
        self.linked.get(&relay_id).and_then(|peer| peer.round_trip).unwrap_or(UNKNOWN_ROUND_TRIP)
    }

    pub fn list_clock_samples(&self) -> impl Iterator<Item = ClockSample> {
        self.linked.values().filter(|peer| peer.is_reachable).filter_map(|peer| peer.clock_sample)
    }

    pub fn handle_link_up(&mut self, relay_id: RelayId, uptime: Duration) {
        self.linked.insert(relay_id, Peer::default());
        self.record_send(relay_id, uptime);
    }

    pub fn handle_link_down(&mut self, relay_id: RelayId) {
        self.linked.remove(&relay_id);
    }

    /// Notes a frame for `relay_id`, and returns whether there is a link to carry it.
    pub fn record_send(&mut self, relay_id: RelayId, uptime: Duration) -> bool {
        let Some(peer) = self.linked.get(&relay_id) else { return false };
        let is_heard = uptime < peer.last_frame_time + RECENT_FRAME_AGE;
        if peer.is_ping_due(uptime, if is_heard { HEARD_PING_INTERVAL } else { ACTIVE_PING_INTERVAL }) {
            self.start_ping(relay_id, uptime);
        }
        true
    }

    pub fn record_frame(&mut self, relay_id: RelayId) {
        let Some(peer) = self.linked.get_mut(&relay_id) else { return };
        peer.last_frame_time = self.last_tick_time;
        if let Some(ping) = &mut peer.ping {
            ping.silence = Duration::ZERO;
        }
    }

    pub fn handle_ping(&mut self, relay_id: RelayId, heartbeat: wire::Heartbeat) {
        if let Some(peer) = self.linked.get_mut(&relay_id) {
            peer.heartbeat = heartbeat;
        }
    }

    pub fn handle_pong(&mut self, relay_id: RelayId, heartbeat: wire::Heartbeat, uptime: Duration) {
        let Some(peer) = self.linked.get_mut(&relay_id) else { return };
        let Some(ping) = peer.ping.take_if(|ping| ping.sequence == heartbeat.sequence) else { return };
        let sample = uptime - ping.send_time;
        let delay = sample.saturating_sub(peer.round_trip.unwrap_or(sample));
        peer.queue_delay = delay.min(MAX_SAMPLE_ROUND_TRIP).max(peer.queue_delay / 2);
        if sample <= MAX_SAMPLE_ROUND_TRIP {
            // Queueing only ever adds to a sample, so the estimate falls at once and rises slowly.
            peer.round_trip = Some(peer.round_trip.map_or(sample, |estimate| sample.min((estimate * 7 + sample) / 8)));
            let midpoint_ms = (ping.send_time + sample / 2).as_millis() as i64;
            peer.clock_sample = i64::try_from(heartbeat.time_ms).ok().map(|time_ms| ClockSample {
                relay_id,
                offset_ms: time_ms - midpoint_ms,
                is_checked: heartbeat.is_clock_checked,
                chain_height: heartbeat.chain_height,
            });
        }
        peer.is_reachable = true;
        peer.heartbeat = heartbeat;
    }

    /// Starts the periodic pings, and returns the peers that have just become unreachable. `neighbors` is sorted.
    pub fn handle_tick(&mut self, uptime: Duration, neighbors: &[RelayId]) -> Vec<RelayId> {
        let tick_gap = (uptime - std::mem::replace(&mut self.last_tick_time, uptime)).min(MAX_TICK_GAP);
        let (mut to_ping, mut unreachable) = (Vec::new(), Vec::new());
        for (&relay_id, peer) in &mut self.linked {
            if let Some(ping) = &mut peer.ping {
                ping.waited += tick_gap;
                ping.silence += tick_gap;
                let timeout = (peer.round_trip.unwrap_or(UNKNOWN_ROUND_TRIP) + peer.queue_delay) * 2 + PONG_SLACK;
                if peer.is_reachable
                    && (ping.silence > timeout || ping.waited > BUSY_PONG_TIMEOUT + 2 * peer.queue_delay)
                {
                    peer.is_reachable = false;
                    unreachable.push(relay_id);
                }
            } else if peer.is_ping_due(uptime, NEIGHBOR_PING_INTERVAL)
                && (peer.is_ping_due(uptime, IDLE_PING_INTERVAL)
                    || !self.own_heartbeat.is_clock_checked
                    || neighbors.binary_search(&relay_id).is_ok())
            {
                to_ping.push(relay_id);
            }
        }
        for relay_id in to_ping {
            self.start_ping(relay_id, uptime);
        }
        unreachable
    }

    /// Takes the peers and sequence numbers of the pings to send now.
    pub fn take_due_pings(&mut self) -> Vec<(RelayId, u64)> {
        std::mem::take(&mut self.due_pings)
    }

    fn start_ping(&mut self, relay_id: RelayId, uptime: Duration) {
        let Some(peer) = self.linked.get_mut(&relay_id) else { return };
        self.ping_count += 1;
        let sequence = self.ping_count;
        peer.ping = Some(Ping { sequence, send_time: uptime, waited: Duration::ZERO, silence: Duration::ZERO });
        peer.last_ping_time = Some(uptime);
        self.due_pings.push((relay_id, sequence));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TICK_INTERVAL;

    const PEER_ID: RelayId = RelayId(2);

    /// Sends a frame to the peer at every tick for 10 s. It answers everything until `stop_time`. Returns the number of
    /// pings, and when the peer became unreachable.
    fn exchange_frames(stop_time: Duration) -> (usize, Option<Duration>) {
        let (mut peers, mut ping_count) = (Peers::new(RelayId(1)), 0);
        peers.own_heartbeat.is_clock_checked = true;
        peers.handle_link_up(PEER_ID, Duration::ZERO);
        for uptime in (0..400).map(|tick| TICK_INTERVAL * tick) {
            if !peers.handle_tick(uptime, &[]).is_empty() {
                return (ping_count, Some(uptime));
            }
            peers.record_send(PEER_ID, uptime);
            if uptime < stop_time {
                peers.record_frame(PEER_ID);
                for (_, sequence) in peers.take_due_pings() {
                    ping_count += 1;
                    peers.handle_pong(PEER_ID, wire::Heartbeat { sequence, ..Default::default() }, uptime);
                }
            }
        }
        (ping_count, None)
    }

    #[test]
    fn peer_whose_frames_arrive_is_pinged_rarely() {
        assert_eq!(exchange_frames(Duration::MAX), (4, None));
    }

    #[test]
    fn peer_that_stops_is_detected_as_fast_as_with_regular_pings() {
        for stop_time in (1..160).map(|tick| TICK_INTERVAL * tick) {
            let detection_time = exchange_frames(stop_time).1.unwrap();
            assert!(detection_time <= stop_time + ACTIVE_PING_INTERVAL + PONG_SLACK, "{stop_time:?}");
        }
    }
}
