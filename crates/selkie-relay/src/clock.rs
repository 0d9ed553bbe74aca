//! Network time: the median of the peers' clocks, carried forward by the monotonic clock.

use std::time::Duration;

use selkie_protocol::Timestamp;

use crate::Now;

const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
/// The time that a relay reports leans this far toward its wall clock. A majority of wall clocks therefore steers the
/// network, while one that is wrong or jumps moves nothing.
const MAX_WALL_CORRECTION_MS: i64 = 50;
/// A smaller correction backward makes the clock stand still instead.
const MAX_STANDSTILL: Duration = Duration::from_secs(5);
/// With this many peers the first median is trusted at once.
const SUFFICIENT_SAMPLE_COUNT: usize = 4;
/// The fewest peers that outvote one wrong clock. They are trusted after [`SPARSE_SAMPLE_DELAY`].
const MIN_SAMPLE_COUNT: usize = 2;
const SPARSE_SAMPLE_DELAY: Duration = Duration::from_secs(2);

pub(crate) struct NetworkClock {
    /// Network time minus uptime. `None` until peers have been heard: the wall clock serves until then.
    offset_ms: Option<i64>,
    start_time: Duration,
    update_time: Duration,
    last_reading: Timestamp,
}

impl NetworkClock {
    pub fn new(now: Now) -> Self {
        Self { offset_ms: None, start_time: now.uptime, update_time: now.uptime, last_reading: Timestamp(0) }
    }

    pub fn is_checked(&self) -> bool {
        self.offset_ms.is_some()
    }

    /// The network time.
    pub fn read_time(&mut self, now: Now) -> Timestamp {
        let Some(offset_ms) = self.offset_ms else { return now.wall_time };
        let time = add_offset(now.uptime, offset_ms);
        if time > self.last_reading || self.last_reading.duration_since(time) > MAX_STANDSTILL {
            self.last_reading = time;
        }
        self.last_reading
    }

    /// The time to put in heartbeats.
    pub fn get_reported_time(&self, now: Now) -> Timestamp {
        add_offset(now.uptime, self.get_reported_offset(now))
    }

    /// Moves to the median of this relay's and its peers' reports. `list_offsets` gives the peers'.
    pub fn handle_tick(&mut self, now: Now, list_offsets: impl FnOnce() -> Vec<i64>) {
        if self.is_checked() && now.uptime < self.update_time + UPDATE_INTERVAL {
            return;
        }
        let mut offsets = list_offsets();
        let has_waited = now.uptime >= self.start_time + SPARSE_SAMPLE_DELAY;
        if offsets.len() < if has_waited { MIN_SAMPLE_COUNT } else { SUFFICIENT_SAMPLE_COUNT } {
            return;
        }
        let own_offset = self.get_reported_offset(now);
        offsets.push(own_offset);
        offsets.sort_unstable();
        // An even count has two medians; any value between them is one too.
        self.offset_ms = Some(own_offset.clamp(offsets[(offsets.len() - 1) / 2], offsets[offsets.len() / 2]));
        self.update_time = now.uptime;
    }

    fn get_reported_offset(&self, now: Now) -> i64 {
        let wall_offset = now.wall_time.0 as i64 - now.uptime.as_millis() as i64;
        self.offset_ms.map_or(wall_offset, |offset| {
            wall_offset
                .clamp(offset.saturating_sub(MAX_WALL_CORRECTION_MS), offset.saturating_add(MAX_WALL_CORRECTION_MS))
        })
    }
}

fn add_offset(uptime: Duration, offset_ms: i64) -> Timestamp {
    Timestamp((uptime.as_millis() as u64).saturating_add_signed(offset_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE_OFFSET_MS: i64 = 1_000_000_000;

    /// Ticks at `uptime_s` with a wall clock that is off by `skew_ms`, and returns the error of the network time.
    fn measure_error(clock: &mut NetworkClock, uptime_s: u64, skew_ms: i64, peer_errors_ms: &[i64]) -> i64 {
        let uptime = Duration::from_secs(uptime_s);
        let now = Now { uptime, wall_time: add_offset(uptime, TRUE_OFFSET_MS + skew_ms) };
        clock.handle_tick(now, || peer_errors_ms.iter().map(|error| TRUE_OFFSET_MS + error).collect());
        clock.read_time(now).0 as i64 - add_offset(uptime, TRUE_OFFSET_MS).0 as i64
    }

    fn start_clock() -> NetworkClock {
        NetworkClock::new(Now { uptime: Duration::ZERO, wall_time: Timestamp(0) })
    }

    #[test]
    fn peers_outvote_a_wrong_clock_and_a_liar() {
        let mut clock = start_clock();
        assert_eq!((measure_error(&mut clock, 1, 300_000, &[0, 0]), clock.is_checked()), (300_000, false));
        assert_eq!((measure_error(&mut clock, 1, 300_000, &[0, 0, 0, 900_000]), clock.is_checked()), (0, true));
    }

    #[test]
    fn a_jump_of_the_wall_clock_moves_nothing_even_without_peers() {
        let mut clock = start_clock();
        measure_error(&mut clock, 1, 0, &[0; 4]);
        assert_eq!(measure_error(&mut clock, 2, -300_000, &[0; 4]), 0);
        assert_eq!(measure_error(&mut clock, 3, -300_000, &[]), 0);
    }

    #[test]
    fn a_small_correction_backward_is_a_standstill() {
        let mut clock = start_clock();
        assert_eq!(measure_error(&mut clock, 1, 0, &[3000; 4]), 3000);
        assert_eq!([2, 3, 4, 5].map(|uptime_s| measure_error(&mut clock, uptime_s, 0, &[0; 4])), [2000, 1000, 0, 0]);
    }
}
