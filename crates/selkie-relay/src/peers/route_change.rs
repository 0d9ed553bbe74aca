//! Tells a slower route from a queue. A route delays most pongs equally, and a queue's delay varies.

use std::time::Duration;

/// By how many the matching samples must outnumber the slower ones.
const MIN_MATCH_COUNT: u32 = 8;
/// Two samples match if they differ by at most their delay divided by this.
const TOLERANCE_DIVISOR: u32 = 32;

#[derive(Default)]
pub(super) struct RouteChangeDetector {
    /// The sample with which later ones are compared.
    candidate: Duration,
    match_count: u32,
}

impl RouteChangeDetector {
    /// Takes the `round_trip` of a slow pong, which exceeds the link's minimum by `delay`.
    pub fn record_sample(&mut self, round_trip: Duration, delay: Duration) {
        if round_trip.abs_diff(self.candidate) <= delay / TOLERANCE_DIVISOR {
            self.match_count += 1;
        } else if round_trip > self.candidate && self.match_count > 1 {
            self.match_count -= 1;
        } else {
            *self = Self { candidate: round_trip, match_count: 1 };
        }
    }

    /// The new route's round trip, once enough samples match.
    pub fn get_round_trip(&self) -> Option<Duration> {
        (self.match_count >= MIN_MATCH_COUNT).then_some(self.candidate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn detect_round_trip(samples_ms: &[u64]) -> Option<Duration> {
        let mut detector = RouteChangeDetector::default();
        samples_ms.iter().copied().map(Duration::from_millis).cycle().take(100).find_map(|sample| {
            detector.record_sample(sample, sample);
            detector.get_round_trip()
        })
    }

    #[test]
    fn constant_delay_is_a_route_despite_jitter_and_loss() {
        assert_eq!(detect_round_trip(&[500, 508, 495, 1200]), Some(Duration::from_millis(500)));
    }

    #[test]
    fn varying_or_growing_delay_is_a_queue() {
        assert_eq!(detect_round_trip(&[500, 560, 505, 450, 620]), None);
        assert_eq!(detect_round_trip(&Vec::from_iter((300..1000).step_by(10))), None);
    }
}
