//! Limits how often the phone leaves a slow proxy or fanout, and reads what a subscription has missed.
//!
//! Congestion looks like a failure, and every replacement adds subscriptions, replays or an admission to it. While the
//! budget is empty, requests stay where they are. One that has ended never waits for the budget.

use std::time::Duration;

use selkie_protocol::{Rate, Timestamp, TokenBucket};

use super::context::Context;

/// The last window may overdraw the bucket, so three can follow each other.
const WINDOW_RATE: Rate = Rate { per_second: 0.1, burst: 2.0 };
/// One fault ends several requests, and their replacements within this time count once.
const WINDOW_LENGTH: Duration = Duration::from_millis(700);

pub struct FailoverBudget {
    windows: TokenBucket,
    window_end_time: Timestamp,
}

impl Default for FailoverBudget {
    fn default() -> Self {
        Self { windows: TokenBucket::new(WINDOW_RATE), window_end_time: Timestamp(0) }
    }
}

impl Context {
    /// Whether a replacement may start now, which charges the budget. If not, the core runs again when it may.
    pub fn try_failover(&mut self) -> bool {
        if self.now >= self.failover_budget.window_end_time {
            let now = Duration::from_millis(self.now.0);
            if !self.is_due(self.now + self.failover_budget.windows.get_refill_delay(now).unwrap_or_default()) {
                return false;
            }
            self.failover_budget.windows.charge(now, 1.0);
            self.failover_budget.window_end_time = self.now + WINDOW_LENGTH;
        }
        true
    }
}
