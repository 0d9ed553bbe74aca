//! Congestion control for large frames: how many bytes may be unacknowledged.
//!
//! A window is what a link could have in flight alone. The links that are sending share the relay's uplink, so each uses
//! its window divided by their number. A link that has never been late uses the relay's common window,
//! so it needs no slow start of its own, and no single slow or lying peer can slow it down.

use std::time::Duration;

/// Windows settle where an acknowledgement takes this much longer than the round trip. Other frames then wait as long.
const TARGET_DELAY: Duration = Duration::from_millis(150);
/// A lost packet can cause this delay. A longer one shows that even the part of the window in use was too much.
const MAX_LOSS_DELAY: Duration = Duration::from_millis(700);
/// At 1 Mbit/s this delays no pong beyond its timeout.
pub const INITIAL_WINDOW_BYTES: usize = 24 << 10;
/// Eight relays that send to one link of 1 Mbit/s then queue 400 ms there.
pub const MIN_WINDOW_BYTES: usize = 6 << 10;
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
        if sample.delay > TARGET_DELAY {
            let bytes = if sample.delay > MAX_LOSS_DELAY {
                sample.used_bytes.min(sample.window_bytes)
            } else {
                sample.window_bytes
            };
            self.0 = Some(((bytes as f64 * ratio) as usize).max(MIN_WINDOW_BYTES).min(self.get_bytes(*common_bytes)));
            return;
        }
        let headroom = TARGET_DELAY.div_duration_f64(sample.delay).min(MAX_HEADROOM);
        let max_bytes = ((sample.used_bytes as f64 * headroom) as usize).min(MAX_WINDOW_BYTES);
        let (window_bytes, growth) = self.0.as_mut().map_or((common_bytes, MAX_GROWTH), |bytes| (bytes, ratio));
        *window_bytes =
            ((sample.window_bytes as f64 * growth.min(MAX_GROWTH)) as usize).min(max_bytes).max(*window_bytes);
    }
}
