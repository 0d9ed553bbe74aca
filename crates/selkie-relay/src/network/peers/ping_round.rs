//! Pings all peers when reports or late pongs indicate a fault of many relays, and recognizes a partition by the missing
//! pongs.
//!
//! Those pings have then already waited when the reports about the other failed relays arrive.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::RelayId;

/// Two losses count as one fault within this time.
const CORRELATION_WINDOW: Duration = Duration::from_secs(1);
/// The least time between two rounds of one cause.
const ROUND_INTERVAL: Duration = Duration::from_secs(30);
/// Added to a peer's round trip before its answer is overdue.
pub(super) const ANSWER_MARGIN: Duration = Duration::from_millis(120);
/// This many overdue pongs at once start a round. One is more likely a lost packet.
const MIN_OVERDUE_COUNT: usize = 2;
/// Overdue answers from one peer in this many indicate a partition.
const PARTITION_DIVISOR: usize = 4;

#[derive(Default)]
pub(super) struct PingRound {
    /// The last loss's uptime, reporter and first relay.
    last_loss: Option<(Duration, Option<RelayId>, u32)>,
    /// Until then two losses show that relays have failed, and are not only late.
    fault_end_time: Duration,
    /// When losses, and overdue pongs, may start a round again.
    next_round_times: [Duration; 2],
    /// Of the peers that have sent no frame since the start of the round.
    deadlines: BTreeMap<RelayId, Duration>,
    peer_count: usize,
}

impl PingRound {
    /// Records that `reporter`, or else this relay, has lost `relay_ids`. Returns whether a round is to start.
    pub fn record_loss(&mut self, uptime: Duration, reporter: Option<RelayId>, relay_ids: &[u32]) -> bool {
        let last_loss = relay_ids.first().and_then(|&id| self.last_loss.replace((uptime, reporter, id)));
        let Some((time, last_reporter, last_id)) = last_loss else { return false };
        let is_fault = uptime < time + CORRELATION_WINDOW
            && (last_reporter != reporter || reporter.is_none())
            && relay_ids.iter().any(|&relay_id| relay_id != last_id);
        if is_fault {
            self.fault_end_time = uptime + CORRELATION_WINDOW;
        }
        is_fault && self.take_turn(uptime, 0)
    }

    /// Returns whether `overdue_count` open pings start a round.
    pub fn record_overdue_pongs(&mut self, uptime: Duration, overdue_count: usize) -> bool {
        overdue_count >= MIN_OVERDUE_COUNT && self.take_turn(uptime, 1)
    }

    /// A round that has just started for the other cause serves this one too.
    fn take_turn(&mut self, uptime: Duration, cause_index: usize) -> bool {
        let is_running = self.next_round_times[1 - cause_index] + CORRELATION_WINDOW > uptime + ROUND_INTERVAL;
        let is_due = uptime >= self.next_round_times[cause_index] && !is_running;
        if is_due {
            self.next_round_times[cause_index] = uptime + ROUND_INTERVAL;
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

    /// Takes the peers that have not answered, once enough of them are overdue and two relays have been lost.
    pub fn take_partitioned(&mut self, uptime: Duration) -> Vec<RelayId> {
        let min_count = self.peer_count.div_ceil(PARTITION_DIVISOR);
        if self.deadlines.len() < min_count {
            self.deadlines.clear();
        }
        if uptime >= self.fault_end_time || self.deadlines.values().filter(|&&time| time <= uptime).count() < min_count
        {
            return Vec::new();
        }
        std::mem::take(&mut self.deadlines).into_keys().collect()
    }
}
