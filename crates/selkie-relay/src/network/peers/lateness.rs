//! Which peers answer pings, but keep failing at a duty that another peer can take.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::{Rate, RelayId, TokenBucket};

/// A peer is late while its failures exceed this rate, so it gets another trial every 30 s.
const FAILURE_RATE: Rate = Rate { per_second: 1.0 / 30.0, burst: 2.0 };
/// One stall fails every message under way, so failures within this period count once.
const FAILURE_PERIOD: Duration = Duration::from_millis(500);

/// What a coordinator chooses a peer for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Duty {
    Voter,
    Attester,
    EntryStore,
}

struct Record {
    budget: TokenBucket,
    period_end_time: Duration,
}

/// It outlives links, or a peer could clear its record by reconnecting.
#[derive(Default)]
pub(crate) struct Lateness(BTreeMap<(RelayId, Duty), Record>);

impl Lateness {
    pub fn record_failure(&mut self, uptime: Duration, relay_id: RelayId, duty: Duty) {
        let create_record = || Record { budget: TokenBucket::new(FAILURE_RATE), period_end_time: uptime };
        let record = self.0.entry((relay_id, duty)).or_insert_with(create_record);
        if uptime >= record.period_end_time && record.budget.get_refill_delay(uptime).is_none() {
            record.budget.charge(uptime, 1.0);
            record.period_end_time = uptime + FAILURE_PERIOD;
        }
    }

    pub fn is_late(&self, uptime: Duration, relay_id: RelayId, duty: Duty) -> bool {
        self.0.get(&(relay_id, duty)).is_some_and(|record| record.budget.get_refill_delay(uptime).is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns for how many seconds a peer is late after failing every 10 ms for `failure_ms`.
    fn count_late_seconds(failure_ms: u64) -> usize {
        let mut lateness = Lateness::default();
        for time_ms in (0..failure_ms).step_by(10) {
            lateness.record_failure(Duration::from_millis(time_ms), RelayId(1), Duty::Voter);
        }
        assert!(!lateness.is_late(Duration::from_millis(failure_ms), RelayId(1), Duty::EntryStore));
        let times = (0..100).map(|second| Duration::from_millis(failure_ms + 1000 * second));
        times.filter(|&time| lateness.is_late(time, RelayId(1), Duty::Voter)).count()
    }

    #[test]
    fn one_stall_is_tolerated_and_lasting_failures_count_for_half_a_minute_at_most() {
        assert_eq!([900, 1500, 600_500].map(count_late_seconds), [0, 29, 30]);
    }
}
