//! Paces the shards to one peer by its declared bandwidth, and backs off as soon as they start to queue on the way.

use std::collections::VecDeque;
use std::time::Duration;

use selkie_protocol::TokenBucket;

use super::create_bucket;

/// The window shrinks while an acknowledgement takes this much longer than the round trip. Each end may read its sockets
/// only every 10 ms.
pub(super) const TARGET_DELAY: Duration = Duration::from_millis(30);
/// A fragment takes this long at the link's rate.
const FRAGMENT_DURATION: Duration = Duration::from_millis(5);
const MIN_FRAGMENT_BYTES: usize = 2 << 10;
const MAX_FRAGMENT_BYTES: usize = 32 << 10;
const MIN_WINDOW_BYTES: usize = 2 * MIN_FRAGMENT_BYTES;
/// The shard of a photo of 200 kB leaves in one round trip.
const INITIAL_WINDOW_BYTES: usize = 48 << 10;
/// Well within the link's send queue.
const MAX_WINDOW_BYTES: usize = 4 << 20;
const MIN_FRAGMENTS_PER_WINDOW: usize = 4;

pub(super) struct Link {
    bytes_per_second: f64,
    pacer: TokenBucket,
    window_bytes: usize,
    /// Until the first late acknowledgement, the window doubles in each round trip.
    is_starting: bool,
    /// The sequence number, the length and the send time of each unacknowledged fragment.
    flights: VecDeque<(u64, usize, Duration)>,
    flight_bytes: usize,
    last_sequence: u64,
}

impl Link {
    pub fn new(bytes_per_second: f64) -> Self {
        Self {
            bytes_per_second,
            pacer: create_bucket(bytes_per_second),
            window_bytes: INITIAL_WINDOW_BYTES,
            is_starting: true,
            flights: VecDeque::new(),
            flight_bytes: 0,
            last_sequence: 0,
        }
    }

    pub fn set_rate(&mut self, bytes_per_second: f64) {
        if std::mem::replace(&mut self.bytes_per_second, bytes_per_second) != bytes_per_second {
            self.pacer = create_bucket(bytes_per_second);
        }
    }

    /// The time until the next fragment may leave, or `None` if it needs an acknowledgement.
    pub fn get_delay(&self, uptime: Duration) -> Option<Duration> {
        (self.flight_bytes < self.window_bytes).then(|| self.pacer.get_refill_delay(uptime).unwrap_or_default())
    }

    /// When the oldest unacknowledged fragment has left.
    pub fn get_first_flight_time(&self) -> Option<Duration> {
        self.flights.front().map(|&(.., send_time)| send_time)
    }

    pub fn get_fragment_bytes(&self) -> usize {
        let paced_bytes = (self.bytes_per_second * FRAGMENT_DURATION.as_secs_f64()) as usize;
        paced_bytes.min(self.window_bytes / MIN_FRAGMENTS_PER_WINDOW).clamp(MIN_FRAGMENT_BYTES, MAX_FRAGMENT_BYTES)
    }

    /// Returns the fragment's sequence number.
    pub fn start_flight(&mut self, uptime: Duration, byte_count: usize) -> u64 {
        self.pacer.charge(uptime, byte_count as f64);
        self.last_sequence += 1;
        self.flight_bytes += byte_count;
        self.flights.push_back((self.last_sequence, byte_count, uptime));
        self.last_sequence
    }

    /// In one round trip, the window at most doubles or halves. It grows only while half of it is in use.
    /// Returns how much longer than `round_trip` the acknowledgement has taken, unless it is for no fragment.
    pub fn handle_acknowledgement(
        &mut self,
        uptime: Duration,
        sequence: u64,
        round_trip: Duration,
    ) -> Option<Duration> {
        let mut delay = None;
        let max_bytes = self.window_bytes.max(2 * self.flight_bytes).min(MAX_WINDOW_BYTES);
        while let Some((_, byte_count, send_time)) = self.flights.pop_front_if(|flight| flight.0 <= sequence) {
            self.flight_bytes -= byte_count;
            let ratio = (round_trip + TARGET_DELAY).div_duration_f64(uptime - send_time);
            delay = Some(uptime.saturating_sub(send_time + round_trip));
            self.is_starting &= ratio >= 1.0;
            let growth = if self.is_starting { 1.0 } else { (ratio - 1.0).clamp(-0.5, 1.0) };
            let window_bytes = self.window_bytes as f64 + growth * byte_count as f64;
            self.window_bytes = (window_bytes as usize).clamp(MIN_WINDOW_BYTES, max_bytes);
        }
        delay
    }
}
