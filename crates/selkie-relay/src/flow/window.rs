//! Congestion control for large frames: how many bytes may be unacknowledged.
//!
//! A window is what a link could have in flight alone. The links that are sending share the relay's uplink, so each uses
//! its window divided by their number. A link that has never been late uses the relay's common window,
//! so it needs no slow start of its own, and no single slow or lying peer can slow it down.

use std::time::Duration;

/// Windows settle where an acknowledgement takes this much longer than the round trip. Other frames then wait as long.
const TARGET_DELAY: Duration = Duration::from_millis(150);
/// At 1 Mbit/s this delays no pong beyond its timeout.
pub const INITIAL_WINDOW_BYTES: usize = 24 << 10;
const MIN_WINDOW_BYTES: usize = 12 << 10;
const MAX_WINDOW_BYTES: usize = 16 << 20;
/// A window grows to at most this multiple of the bytes that were in flight.
const MAX_HEADROOM: f64 = 4.0;
/// The most by which a window grows in one round trip.
const MAX_GROWTH: f64 = 2.0;

/// What one acknowledgement has shown.
pub struct Sample {
    /// The link's window when the bytes left, and how much of it was in use.
    pub window_bytes: usize,
    pub used_bytes: usize,
    pub round_trip: Duration,
    /// How much longer than `round_trip` the acknowledgement took.
    pub delay: Duration,
}

/// One link's window, or `None` while it uses the common one.
#[derive(Clone, Copy, Default)]
pub struct Window(Option<usize>);

impl Window {
    pub fn get_bytes(self, common_bytes: usize) -> usize {
        self.0.unwrap_or(common_bytes)
    }

    pub fn has_been_late(self) -> bool {
        self.0.is_some()
    }

    pub fn record_sample(&mut self, common_bytes: &mut usize, sample: &Sample) {
        let ratio = (sample.round_trip + TARGET_DELAY).div_duration_f64(sample.round_trip + sample.delay);
        let scale_window = |factor: f64| (sample.window_bytes as f64 * factor.min(MAX_GROWTH)) as usize;
        if sample.delay > TARGET_DELAY {
            self.0 = Some(scale_window(ratio).max(MIN_WINDOW_BYTES).min(self.get_bytes(*common_bytes)));
            return;
        }
        let headroom = TARGET_DELAY.div_duration_f64(sample.delay).min(MAX_HEADROOM);
        let max_bytes = ((sample.used_bytes as f64 * headroom) as usize).min(MAX_WINDOW_BYTES);
        let (window_bytes, growth) = self.0.as_mut().map_or((common_bytes, MAX_GROWTH), |bytes| (bytes, ratio));
        *window_bytes = scale_window(growth).min(max_bytes).max(*window_bytes);
    }
}
