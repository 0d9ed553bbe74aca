//! Failure detection: which relays answer, how fast, and what they say about themselves.
//!
//! A relay pings a constant number of peers often. It pings any other when that owes it an answer, when a monitor has
//! reported it, or when its own state changes. A report only causes a ping, so nobody is unreachable on another's word.

mod lateness;
mod peer;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use rand::rngs::ChaCha12Rng;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{chain_message, store_message};
use selkie_protocol::{RelayId, wire};

pub(crate) use self::lateness::{Duty, Lateness};
use self::peer::{
    ANSWER_DELAY, Capabilities, MONITOR_INTERVAL, NEIGHBOR_INTERVAL, PROBE_INTERVAL, Peer, REFRESH_INTERVAL,
    UNKNOWN_ROUND_TRIP,
};
use crate::clock::ClockSample;

/// A relay monitors this many reachable relays: those whose ids follow its own.
const MONITORED_PEER_COUNT: usize = 3;
/// This many of them are from its own region, where a ping times out soonest.
const NEAR_MONITORED_PEER_COUNT: usize = 2;
/// All other peers together get one ping in this time, for their round trips, heights and clocks.
const IDLE_PING_SPACING: Duration = Duration::from_millis(100);
/// After the loss of a monitored peer a relay pings all peers, and reports those that it loses within this time.
const REPORTING_PERIOD: Duration = Duration::from_secs(4);
const REPORT_INTERVAL: Duration = Duration::from_millis(500);
/// Checkpoints by which a peer can be ahead while they are on their way to this relay.
const MAX_HEIGHT_LEAD: u64 = 2;
/// A tick counts for at most this long against a ping, so that a stall of this relay blames no peer.
const MAX_TICK_GAP: Duration = Duration::from_millis(75);

/// Whether something at the sender waits for the receiver of `body`.
fn is_request(receiver: RelayId, body: &Body) -> bool {
    match body {
        Body::Ping(_) | Body::Pong(_) | Body::FailureReport(_) => false,
        Body::StreamReply(_) | Body::StreamCancel(_) | Body::WriteResult(_) | Body::Fanout(_) => false,
        Body::Store(message) => {
            matches!(message.body, Some(store_message::Body::FanoutRequest(_) | store_message::Body::StoreRequest(_)))
        }
        Body::Chain(message) => {
            !matches!(message.body, Some(chain_message::Body::Update(_) | chain_message::Body::AnnouncedHeight(_)))
        }
        // The attester answers the entry store.
        Body::Write(write) => write.attester != Some(receiver.0),
        _ => true,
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
    /// Draws sequence numbers. A peer that could predict one could answer early, and seem near.
    rng: ChaCha12Rng,
    unreported_ids: Vec<u32>,
    reporting_end_time: Duration,
    next_report_time: Duration,
    last_tick_time: Duration,
}

impl Peers {
    pub fn new(own_id: RelayId, rng: ChaCha12Rng) -> Self {
        Self {
            own_id,
            own_heartbeat: wire::Heartbeat::default(),
            linked: BTreeMap::new(),
            due_pings: Vec::new(),
            rng,
            unreported_ids: Vec::new(),
            reporting_end_time: Duration::ZERO,
            next_report_time: Duration::ZERO,
            last_tick_time: Duration::ZERO,
        }
    }

    /// Whether `relay_id` answers pings.
    pub fn is_reachable(&self, relay_id: RelayId) -> bool {
        relay_id == self.own_id || self.linked.get(&relay_id).is_some_and(|peer| peer.is_reachable)
    }

    /// Whether a link to `relay_id` is open.
    pub fn is_linked(&self, relay_id: RelayId) -> bool {
        self.linked.contains_key(&relay_id)
    }

    /// Whether this relay has a checkpoint, votes, stores and reaches another relay.
    pub fn is_ready(&self) -> bool {
        let wire::Heartbeat { chain_height, is_voting, is_storing, .. } = self.own_heartbeat;
        chain_height > 0 && is_voting && is_storing && self.list_reachable().next().is_some()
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
        self.start_ping(relay_id, uptime);
    }

    pub fn handle_link_down(&mut self, relay_id: RelayId) {
        self.linked.remove(&relay_id);
    }

    /// Notes a frame for `relay_id`, and returns whether there is a link to carry it.
    pub fn record_send(&mut self, relay_id: RelayId, body: &Body, uptime: Duration) -> bool {
        let Some(peer) = self.linked.get_mut(&relay_id) else { return false };
        if is_request(relay_id, body) {
            peer.request_time.get_or_insert(uptime);
        }
        true
    }

    pub fn record_frame(&mut self, relay_id: RelayId) {
        if let Some(peer) = self.linked.get_mut(&relay_id) {
            peer.record_frame();
        }
    }

    /// The caller answers with `own_heartbeat`.
    pub fn handle_ping(&mut self, relay_id: RelayId, heartbeat: wire::Heartbeat) {
        if let Some(peer) = self.linked.get_mut(&relay_id) {
            (peer.heartbeat, peer.sent_capabilities) = (heartbeat, Capabilities::from(&self.own_heartbeat));
        }
    }

    pub fn handle_pong(&mut self, relay_id: RelayId, heartbeat: wire::Heartbeat, uptime: Duration) {
        let Some(peer) = self.linked.get_mut(&relay_id) else { return };
        let has_time_jumped = peer.handle_pong(relay_id, heartbeat, uptime);
        if has_time_jumped {
            self.request_pings(REFRESH_INTERVAL);
        }
    }

    /// Pings the relays that `reporter` has lost.
    pub fn handle_report(&mut self, reporter: RelayId, report: &wire::FailureReport) {
        let (uptime, relay_count) = (self.last_tick_time, report.relay_ids.len());
        if self.linked.get_mut(&reporter).is_some_and(|peer| peer.take_report_budget(uptime, relay_count)) {
            for &relay_id in &report.relay_ids {
                self.linked.entry(RelayId(relay_id)).and_modify(|peer| peer.record_report(reporter));
            }
        }
    }

    /// Starts the pings that are due, and returns the peers that have just become unreachable. `neighbors` is sorted,
    /// and `is_near` holds for the relays of this one's region.
    pub fn handle_tick(
        &mut self,
        uptime: Duration,
        neighbors: &[RelayId],
        is_near: impl Fn(RelayId) -> bool,
    ) -> Vec<RelayId> {
        let tick_gap = (uptime - std::mem::replace(&mut self.last_tick_time, uptime)).min(MAX_TICK_GAP);
        let (monitored, idle_interval) = (self.list_monitored(is_near), self.get_idle_interval());
        let capabilities = Capabilities::from(&self.own_heartbeat);
        let max_height = self.own_heartbeat.chain_height + MAX_HEIGHT_LEAD;
        let (mut to_ping, mut unreachable, mut leading_count) = (Vec::new(), Vec::new(), 0);
        for (&relay_id, peer) in &mut self.linked {
            if peer.advance_ping(tick_gap) {
                unreachable.push(relay_id);
            }
            leading_count += usize::from(peer.is_reachable && peer.heartbeat.chain_height > max_height);
            let interval = if neighbors.binary_search(&relay_id).is_ok() {
                NEIGHBOR_INTERVAL
            } else if monitored.contains(&relay_id) {
                MONITOR_INTERVAL
            } else if peer.sent_capabilities != capabilities {
                PROBE_INTERVAL.min(idle_interval)
            } else {
                idle_interval
            };
            if peer.is_ping_due(uptime, interval) {
                to_ping.push(relay_id);
            }
        }
        for relay_id in to_ping {
            self.start_ping(relay_id, uptime);
        }
        // The chain needs a third of the heights to tell that it lags. One peer may lie about its own.
        if leading_count > 1 {
            self.request_pings(REFRESH_INTERVAL);
        }
        // It may be a partition, in which most of the other side has no monitor on this one.
        if unreachable.iter().any(|relay_id| monitored.contains(relay_id)) {
            self.request_pings(ANSWER_DELAY);
            self.reporting_end_time = uptime + REPORTING_PERIOD;
        }
        if uptime < self.reporting_end_time {
            self.unreported_ids.extend(unreachable.iter().map(|relay_id| relay_id.0));
        }
        unreachable
    }

    /// Takes the peers and sequence numbers of the pings to send now, with `own_heartbeat`.
    pub fn take_due_pings(&mut self) -> Vec<(RelayId, u64)> {
        for (relay_id, _) in &self.due_pings {
            if let Some(peer) = self.linked.get_mut(relay_id) {
                peer.sent_capabilities = Capabilities::from(&self.own_heartbeat);
            }
        }
        std::mem::take(&mut self.due_pings)
    }

    /// Takes the reports to send now, with their recipients.
    pub fn take_due_reports(&mut self) -> Vec<(RelayId, Body)> {
        if self.unreported_ids.is_empty() || self.last_tick_time < self.next_report_time {
            return Vec::new();
        }
        self.next_report_time = self.last_tick_time + REPORT_INTERVAL;
        let report = wire::FailureReport { relay_ids: std::mem::take(&mut self.unreported_ids) };
        self.list_reachable().map(|relay_id| (relay_id, Body::FailureReport(report.clone()))).collect()
    }

    fn list_monitored(&self, is_near: impl Fn(RelayId) -> bool) -> Vec<RelayId> {
        let successors = self.linked.range(self.own_id..).chain(self.linked.range(..self.own_id));
        let reachable = successors.filter(|(_, peer)| peer.is_reachable).map(|(&id, _)| id);
        let near: Vec<_> = reachable.clone().filter(|&id| is_near(id)).take(NEAR_MONITORED_PEER_COUNT).collect();
        near.iter().copied().chain(reachable.filter(|id| !near.contains(id))).take(MONITORED_PEER_COUNT).collect()
    }

    fn get_idle_interval(&self) -> Duration {
        match self.own_heartbeat.is_clock_checked {
            true => (IDLE_PING_SPACING * self.linked.len() as u32).max(REFRESH_INTERVAL),
            false => NEIGHBOR_INTERVAL,
        }
    }

    fn request_pings(&mut self, interval: Duration) {
        self.linked.values_mut().for_each(|peer| peer.request_ping(interval));
    }

    fn start_ping(&mut self, relay_id: RelayId, uptime: Duration) {
        let Some(peer) = self.linked.get_mut(&relay_id) else { return };
        let sequence = self.rng.next_u32().into();
        peer.start_ping(sequence, uptime);
        self.due_pings.push((relay_id, sequence));
    }
}
