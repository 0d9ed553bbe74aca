//! Decides from the recent sending rate whether phones' reads are refused.

use std::time::Duration;

use selkie_protocol::{Rate, RequestKind, TokenBucket};

/// Reads are served again at most this long after the rate has fallen, however large the excess was.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(1);

/// Bytes sent to relays and phones.
pub(super) struct BandwidthBudget(TokenBucket);

impl BandwidthBudget {
    pub(super) fn new(rate: Rate) -> Self {
        Self(TokenBucket::new(rate))
    }

    pub(super) fn charge_bytes(&mut self, uptime: Duration, byte_count: usize) {
        self.0.charge(uptime, byte_count as f64);
        self.0.limit_refill_delay(MAX_REFUSAL_DELAY);
    }

    /// Tree requests are never refused here: a phone cannot send without them, and they have quotas of their own.
    pub(super) fn is_refused(&self, uptime: Duration, kind: RequestKind) -> bool {
        kind == RequestKind::Read && self.0.get_refill_delay(uptime).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_refuses_only_reads_and_only_while_it_lasts() {
        let mut budget = BandwidthBudget::new(Rate { per_second: 1000.0, burst: 10_000.0 });
        (0..=15).for_each(|second| budget.charge_bytes(Duration::from_secs(second), 20_000));
        let end_time = Duration::from_secs(15);
        assert!(budget.is_refused(end_time, RequestKind::Read));
        assert!(!budget.is_refused(end_time, RequestKind::Tree));
        assert!(!budget.is_refused(end_time + MAX_REFUSAL_DELAY, RequestKind::Read));
    }
}
