//! Bounds the rate of one replica's heartbeats and checkpoint signatures, each of which can cost signature operations.

use std::collections::HashMap;

use parking_lot::Mutex;
use selkie_protocol::{Rate, RelayId, TokenBucket};
use tokio::time::Instant;

/// An honest replica sends at most 13 per second: heartbeats, answers to heartbeats, and five urgent checkpoints. Its
/// proposals and their answers, at most 18, have a limiter of their own.
const RATE: Rate = Rate { per_second: 32.0, burst: 128.0 };

pub struct BroadcastLimiter {
    start_time: Instant,
    buckets: Mutex<HashMap<RelayId, TokenBucket>>,
}

impl BroadcastLimiter {
    pub fn new() -> Self {
        Self { start_time: Instant::now(), buckets: Mutex::default() }
    }

    /// Returns whether to handle a message of `sender`. The next heartbeat makes up for a dropped one.
    pub fn admit_message(&self, sender: RelayId) -> bool {
        self.buckets
            .lock()
            .entry(sender)
            .or_insert_with(|| TokenBucket::new(RATE))
            .try_take(self.start_time.elapsed(), 1.0)
    }
}
