//! Tells a slower route from a queue. A route delays most pongs equally, and a queue's delay varies. A route with jitter
//! has at least a constant minimum, which counts only while this relay has no backlog that could cause the delay.

use std::time::Duration;

/// By how many the matching samples must outnumber the slower ones.
const MIN_MATCH_COUNT: u32 = 8;
/// Two samples match if they differ by at most their delay divided by this.
const TOLERANCE_DIVISOR: u32 = 32;
/// The number of samples that give one minimum.
const BATCH_SIZE: u32 = 8;
/// Two minima match if they differ by at most the delay divided by this.
const MINIMUM_TOLERANCE_DIVISOR: u32 = 8;

#[derive(Default)]
pub(super) struct RouteChangeDetector {
    /// The sample with which later ones are compared.
    candidate: Duration,
    match_count: u32,
    minima: BatchMinima,
}

/// Compares the minima of consecutive batches of samples.
#[derive(Default)]
struct BatchMinima {
    previous: Option<Duration>,
    current: Option<Duration>,
    sample_count: u32,
    /// The lower of the last two minima, if they match.
    matched: Option<Duration>,
}

impl BatchMinima {
    fn record_sample(&mut self, round_trip: Duration, delay: Duration) {
        let minimum = *self.current.insert(self.current.unwrap_or(round_trip).min(round_trip));
        self.sample_count += 1;
        if self.sample_count == BATCH_SIZE {
            let tolerance = delay.saturating_sub(round_trip - minimum) / MINIMUM_TOLERANCE_DIVISOR;
            let matched = self.previous.filter(|it| it.abs_diff(minimum) <= tolerance).map(|it| it.min(minimum));
            *self = Self { previous: Some(minimum), matched, ..Self::default() };
        }
    }
}

impl RouteChangeDetector {
    /// Takes the `round_trip` of a slow pong, which exceeds the link's minimum by `delay`.
    pub fn record_sample(&mut self, round_trip: Duration, delay: Duration) {
        if round_trip.abs_diff(self.candidate) <= delay / TOLERANCE_DIVISOR {
            self.match_count += 1;
        } else if round_trip > self.candidate && self.match_count > 1 {
            self.match_count -= 1;
        } else {
            (self.candidate, self.match_count) = (round_trip, 1);
        }
        self.minima.record_sample(round_trip, delay);
    }

    /// The shortest round trip of a route with jitter, once two minima match.
    pub fn get_constant_minimum(&self) -> Option<Duration> {
        self.minima.matched
    }

    /// Discards the minima, which a backlog of this relay can have raised.
    pub fn reset_minima(&mut self) {
        self.minima = BatchMinima::default();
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
    fn constant_minimum_is_a_route_unless_the_relay_has_a_backlog() {
        let detect_minimum = |samples_ms: &[u64], has_backlog: bool| {
            let mut detector = RouteChangeDetector::default();
            samples_ms.iter().copied().map(Duration::from_millis).find_map(|sample| {
                detector.record_sample(sample, sample);
                if has_backlog {
                    detector.reset_minima();
                }
                detector.get_constant_minimum()
            })
        };
        let samples_ms = [500, 560, 505, 450, 620].repeat(4);
        assert_eq!(detect_minimum(&samples_ms, false), Some(Duration::from_millis(450)));
        assert_eq!(detect_minimum(&samples_ms, true), None);
        assert_eq!(detect_minimum(&Vec::from_iter((300..1000).step_by(20)), false), None);
    }

    #[test]
    fn varying_or_growing_delay_is_a_queue() {
        assert_eq!(detect_round_trip(&[500, 560, 505, 450, 620]), None);
        assert_eq!(detect_round_trip(&Vec::from_iter((300..1000).step_by(10))), None);
    }
}
