//! What a relay tells the registry's replicas about its own load and its peers'.
//!
//! It names a peer only for what no third relay can cause: late pongs and lost links. A late vote can be an attester's fault.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::{LOAD_REPORT_INTERVAL, RelayId, RelayInfo, Roster, count_markable_relays, wire};

use super::disk_pressure::PRESSURE_LIMITS;
use super::peers::Peers;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(900);
/// A peer flaps if it has become unreachable twice within this period.
const FLAPPING_PERIOD: Duration = Duration::from_secs(180);
/// A slow peer is named for this long, so that the reports of relays that ping it rarely overlap.
const SLOW_PEER_MEMORY: Duration = Duration::from_secs(3);
/// The loss of one relay in this many, and of at least [`MIN_MANY_LOSSES`], counts as an overload of the network.
const MANY_LOSSES_DIVISOR: usize = 20;
const MIN_MANY_LOSSES: usize = 2;
/// From this load on, the relay's own queues make its peers seem slow. If over a fifth of the relays say so, nobody is marked:
/// a mark would idle one relay, and move its phones to the others when they can least afford it.
const SATURATED_LOAD_PERCENT: u32 = 90;
/// Samples in a row with a full queue of proofs that make the relay overloaded.
const MIN_BACKLOG_SAMPLES: u32 = 3;
/// Large messages are refused below this pressure, so only a disk that is too small for its texts reaches it.
const OVERLOAD_PRESSURE: u32 = PRESSURE_LIMITS[1];

#[derive(Default)]
struct PeerRecord {
    was_reachable: bool,
    loss_time: Option<Duration>,
    /// Whether that loss came within [`FLAPPING_PERIOD`] of the previous one.
    is_flapping: bool,
    /// It is named until this uptime.
    end_time: Duration,
}

/// What the relay's runtime knows about its limits.
#[derive(Clone, Copy, Default)]
pub struct OwnLimits {
    /// What its configuration allows.
    pub capacity: Option<wire::Capacity>,
    /// Whether its writes keep waiting for those limits.
    pub is_exceeded: bool,
    /// Whether it has used half of the burst of its bandwidth or of its monthly traffic, so that shards must give way.
    pub lacks_spare_bytes: bool,
}

#[derive(Default)]
pub(crate) struct LoadReporter {
    pub own_limits: OwnLimits,
    peers: BTreeMap<RelayId, PeerRecord>,
    backlog_sample_count: u32,
    next_sample_time: Duration,
    last_report: wire::LoadReport,
    repeat_time: Duration,
}

impl LoadReporter {
    /// Takes a sample if one is due, and returns the report if it has changed or must be repeated. A healthy relay among
    /// healthy peers sends none.
    pub fn poll_report(
        &mut self,
        uptime: Duration,
        (own_entry, roster): (&RelayInfo, &Roster),
        peers: &Peers,
        has_proof_backlog: bool,
    ) -> Option<wire::LoadReport> {
        if uptime < self.next_sample_time {
            return None;
        }
        self.next_sample_time = uptime + SAMPLE_INTERVAL;
        self.backlog_sample_count = if has_proof_backlog { self.backlog_sample_count.saturating_add(1) } else { 0 };
        let mut slow_relay_ids = self.sample_peers(uptime, own_entry.id, roster, peers);
        let is_saturated = peers.get_load_percent(own_entry.id) >= SATURATED_LOAD_PERCENT;
        let has_many_slow_peers = slow_relay_ids.len() > count_markable_relays(roster)
            || self.has_lost_many_peers(uptime, roster)
            || is_saturated;
        slow_relay_ids.retain(|_| !has_many_slow_peers);
        let own_limit = self.own_limits.capacity.map(|capacity| own_entry.clamp_own_limit(capacity));
        let report = wire::LoadReport {
            slow_relay_ids,
            has_many_slow_peers,
            is_overloaded: self.own_limits.is_exceeded
                || (peers.is_own_link_full() && !is_saturated)
                || self.backlog_sample_count >= MIN_BACKLOG_SAMPLES
                || peers.own_heartbeat.disk_pressure >= OVERLOAD_PRESSURE,
            own_limit: own_limit.filter(|&limit| limit != own_entry.get_own_limit()),
        };
        if report == self.last_report && (uptime < self.repeat_time || report == wire::LoadReport::default()) {
            return None;
        }
        (self.last_report, self.repeat_time) = (report.clone(), uptime + LOAD_REPORT_INTERVAL);
        Some(report)
    }

    /// Whether so many peers have just become unreachable that their phones' moves fill small links for a moment. A mark would
    /// then move further phones. Flapping peers do not count, so that they cannot prevent their own marks.
    fn has_lost_many_peers(&self, uptime: Duration, roster: &Roster) -> bool {
        let losses = self.peers.values().filter(|record| {
            !record.is_flapping && record.loss_time.is_some_and(|time| uptime < time + SLOW_PEER_MEMORY)
        });
        losses.count() >= MIN_MANY_LOSSES.max(roster.relays().len() / MANY_LOSSES_DIVISOR)
    }

    /// Returns the peers to name.
    fn sample_peers(&mut self, uptime: Duration, own_id: RelayId, roster: &Roster, peers: &Peers) -> Vec<u32> {
        self.peers.retain(|&relay_id, _| roster.contains(relay_id));
        let is_named = |relay_id: &RelayId| {
            let (record, is_reachable) = (self.peers.entry(*relay_id).or_default(), peers.is_reachable(*relay_id));
            if std::mem::replace(&mut record.was_reachable, is_reachable)
                && !is_reachable
                && let Some(previous_time) = record.loss_time.replace(uptime)
            {
                record.is_flapping = uptime < previous_time + FLAPPING_PERIOD;
                record.end_time = record.end_time.max(previous_time + FLAPPING_PERIOD);
            }
            if is_reachable && peers.get_standing_delay(*relay_id) > Duration::ZERO {
                record.end_time = record.end_time.max(uptime + SLOW_PEER_MEMORY);
            }
            uptime < record.end_time
        };
        let relay_ids = roster.relays().iter().map(|relay| relay.id).filter(|&relay_id| relay_id != own_id);
        relay_ids.filter(is_named).map(|relay_id| relay_id.0).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::ChaCha12Rng;
    use selkie_protocol::testing::TestNetwork;
    use selkie_registry::LoadReports;

    use super::*;

    #[test]
    fn overloaded_relay_is_marked_unless_over_a_fifth_of_the_network_is_saturated() {
        let test = TestNetwork::new(20);
        for (busy_count, load_percent, expected_count) in [(20, 80, 1), (4, 120, 1), (5, 120, 0)] {
            let (roster, mut reports) = (test.roster(), LoadReports::default());
            for (index, relay) in roster.relays().iter().enumerate() {
                let mut peers = Peers::new(relay.id, ChaCha12Rng::seed_from_u64(0));
                peers.own_heartbeat.load_percent = if index < busy_count { load_percent } else { 0 };
                let mut reporter = LoadReporter::default();
                reporter.own_limits.is_exceeded = index == 0;
                if let Some(report) = reporter.poll_report(Duration::ZERO, (relay, roster), &peers, false) {
                    reports.record_report(Duration::ZERO, roster, relay.id, report);
                }
            }
            let marked_ids = reports.update_marks(Duration::ZERO, roster);
            assert_eq!(marked_ids.len(), expected_count, "{busy_count} relays at {load_percent}%");
        }
    }
}
