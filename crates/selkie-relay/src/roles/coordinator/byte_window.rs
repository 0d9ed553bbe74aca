//! Congestion control for large messages: how many of their bytes a coordinator has under way while links are slow.
//!
//! Votes overtake large frames, so their delay does not show this backlog. The time until the receipts does.

use std::time::Duration;

use selkie_protocol::MAX_PAYLOAD_BYTES;

use crate::common::context::Context;

/// The window settles where an attempt takes this long.
const TARGET_DURATION: Duration = Duration::from_secs(3);
/// A second message keeps this relay's link busy while the entry store copies the first. At 1 Mbit/s the window
/// stays here, because the largest message alone takes 6 s.
const MIN_WINDOW_BYTES: usize = 2 * MAX_PAYLOAD_BYTES;
/// With its copies, this is well within the stores' send queues.
const MAX_WINDOW_BYTES: usize = 16 * MAX_PAYLOAD_BYTES;
/// Deliveries, reads and repair follow the receipts. No attempt starts while they wait this long at several peers.
const MAX_FRAME_DELAY: Duration = Duration::from_secs(10);
/// That is at one peer in this many, and at least two, so that no liar or slow relay can cause it.
const DELAYING_PEER_DIVISOR: usize = 3;

pub struct ByteWindow {
    size_bytes: usize,
    used_bytes: usize,
}

impl ByteWindow {
    pub fn new() -> Self {
        Self { size_bytes: MIN_WINDOW_BYTES, used_bytes: 0 }
    }

    pub fn has_room(&self, context: &Context) -> bool {
        let max_peer_count = context.peers.count_reachable().div_ceil(DELAYING_PEER_DIVISOR).max(2);
        self.used_bytes < self.size_bytes
            && context.flow.notices.count_delaying_peers(context.uptime, MAX_FRAME_DELAY) < max_peer_count
    }

    pub fn add_attempt(&mut self, payload_bytes: usize) {
        self.used_bytes += payload_bytes;
    }

    /// Each attempt changes the window by at most half of its own size. The window grows only while it is half full.
    pub fn remove_attempt(&mut self, payload_bytes: usize, duration: Duration) {
        let headroom = (1.0 - duration.div_duration_f64(TARGET_DURATION)).max(-1.0);
        let size_bytes = (self.size_bytes as f64 + headroom * payload_bytes as f64 / 2.0) as usize;
        let max_bytes = self.size_bytes.max(2 * self.used_bytes).min(MAX_WINDOW_BYTES);
        self.size_bytes = size_bytes.clamp(MIN_WINDOW_BYTES, max_bytes);
        self.used_bytes -= payload_bytes;
    }
}
