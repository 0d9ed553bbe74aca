//! How long the event loop lets frames accumulate between two rounds.
//!
//! A delivery waits for about ten reads, but each round costs a wake-up and a packet on every link that it writes to. So
//! a relay reads often while its loop is mostly idle, and rarely once CPU time is scarce. `journal/detours.md` has the
//! measurements.

use std::time::Duration;

use super::timers::TIMER_RESOLUTION;

/// The time between two reads of a mostly idle relay. It divides [`TIMER_RESOLUTION`], which is that of a busy one.
pub const IDLE_READ_SLOT: Duration = Duration::from_millis(2);
/// The load is measured over periods of this length.
const LOAD_PERIOD: Duration = Duration::from_millis(200);
/// A loop that works for longer in a period is busy. The verifier and the sockets take about as much again.
const MAX_IDLE_WORK: Duration = Duration::from_millis(60);

/// The part of its time that the loop of a saturated relay works.
pub const SATURATED_WORK_SHARE: f64 = 0.65;
/// The time constant of the average load.
const AVERAGING_PERIOD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct ReadPacer {
    period_end_time: Duration,
    work_duration: Duration,
    was_busy: bool,
    mean_work_share: f64,
}

impl ReadPacer {
    /// Records a round of `duration` that has ended at `uptime`, and returns the length of the next slot.
    pub fn record_round(&mut self, uptime: Duration, duration: Duration) -> Duration {
        if uptime >= self.period_end_time {
            let elapsed = uptime + LOAD_PERIOD - self.period_end_time;
            let weight = elapsed.div_duration_f64(AVERAGING_PERIOD).min(1.0);
            self.mean_work_share += weight * (self.work_duration.div_duration_f64(elapsed) - self.mean_work_share);
            self.was_busy = std::mem::take(&mut self.work_duration) > MAX_IDLE_WORK;
            self.period_end_time = uptime + LOAD_PERIOD;
        }
        self.work_duration += duration;
        if self.is_busy() { TIMER_RESOLUTION } else { IDLE_READ_SLOT }
    }

    /// The recent load, as a percentage of what the relay carries.
    pub fn get_load_percent(&self) -> u32 {
        (100.0 * self.mean_work_share / SATURATED_WORK_SHARE) as u32
    }

    pub fn is_busy(&self) -> bool {
        self.was_busy || self.work_duration > MAX_IDLE_WORK
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slot_is_long_from_the_start_of_a_load_until_a_period_after_its_end() {
        let mut pacer = ReadPacer::default();
        let is_slot_long = |&uptime_ms: &u64| {
            let duration = Duration::from_millis(if (1000..2000).contains(&uptime_ms) { 8 } else { 2 });
            pacer.record_round(Duration::from_millis(uptime_ms), duration) == TIMER_RESOLUTION
        };
        let long_slot_times = Vec::from_iter((0..3000).step_by(10).filter(is_slot_long));
        assert_eq!(long_slot_times, Vec::from_iter((1070..2200).step_by(10)));
    }
}
