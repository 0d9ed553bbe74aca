//! Pings all peers when reports indicate a fault of many relays, and recognizes a partition by the missing pongs.
//!
//! Those pings have then already waited when the reports about the other failed relays arrive.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::RelayId;

/// Two relays must report different peers within this time.
const CORRELATION_WINDOW: Duration = Duration::from_secs(1);
/// The least time between two rounds.
const ROUND_INTERVAL: Duration = Duration::from_secs(30);
/// Added to a peer's round trip before its answer is overdue.
const ANSWER_MARGIN: Duration = Duration::from_millis(120);
/// Overdue answers from one peer in this many indicate a partition.
const PARTITION_DIVISOR: usize = 4;

#[derive(Default)]
pub(super) struct PingRound {
    /// The last report's uptime, sender and first relay.
    last_report: Option<(Duration, RelayId, u32)>,
    next_round_time: Duration,
    /// The senders of the reports that caused the last round.
    pub reporters: Vec<RelayId>,
    /// Of the peers that have sent no frame since then.
    deadlines: BTreeMap<RelayId, Duration>,
    peer_count: usize,
}

impl PingRound {
    /// Returns whether a round is to start.
    pub fn record_report(&mut self, uptime: Duration, reporter: RelayId, relay_ids: &[u32]) -> bool {
        let last_report = relay_ids.first().and_then(|&id| self.last_report.replace((uptime, reporter, id)));
        let Some((time, last_reporter, last_id)) = last_report else { return false };
        let is_due = (self.next_round_time..time + CORRELATION_WINDOW).contains(&uptime)
            && last_reporter != reporter
            && relay_ids.iter().any(|&relay_id| relay_id != last_id);
        if is_due {
            (self.next_round_time, self.reporters) = (uptime + ROUND_INTERVAL, vec![last_reporter, reporter]);
        }
        is_due
    }

    pub fn start_round(&mut self, uptime: Duration, round_trips: Vec<(RelayId, Duration)>) {
        self.deadlines = round_trips.into_iter().map(|(id, time)| (id, uptime + time + ANSWER_MARGIN)).collect();
        self.peer_count = self.deadlines.len();
    }

    pub fn record_frame(&mut self, relay_id: RelayId) {
        self.deadlines.remove(&relay_id);
    }

    pub fn get_timeout(&self, uptime: Duration) -> Duration {
        self.deadlines.values().copied().filter(|&time| time > uptime).min().unwrap_or(Duration::MAX)
    }

    /// Takes the peers that have not answered, once enough of them are overdue.
    pub fn take_partitioned(&mut self, uptime: Duration) -> Vec<RelayId> {
        let min_count = self.peer_count.div_ceil(PARTITION_DIVISOR);
        if self.deadlines.len() < min_count {
            self.deadlines.clear();
        }
        if self.deadlines.values().filter(|&&time| time <= uptime).count() < min_count {
            return Vec::new();
        }
        std::mem::take(&mut self.deadlines).into_keys().collect()
    }
}
