//! A model of a virtual machine whose host steals CPU time. `journal/noisy-machines.md` compares it with real ones.

use std::time::Duration;

use rand::seq::SliceRandom;
use rand::{Rng, RngExt};
use selkie_sim::plan::derive_rng;

use crate::Options;

/// The mean duration of a stall and the following run together.
const CYCLE_DURATION: Duration = Duration::from_millis(130);
/// The stolen share changes after this many cycles on average, by a factor of up to [`MAX_SHARE_DEVIATION`] around 1.
const PERIOD_CYCLE_COUNT: u32 = 40;
const MAX_SHARE_DEVIATION: f64 = 0.5;
/// One stall in this many is [`LONG_STALL_FACTOR`] times as long.
const LONG_STALL_INTERVAL: u32 = 100;
const LONG_STALL_FACTOR: u32 = 5;

/// Draws the stalls of one machine.
pub struct Stalls {
    mean_share: f64,
    share: f64,
}

/// Returns each relay's share of stolen time. They follow an exponential distribution, which ends at 55%.
pub fn draw_stolen_shares(relay_count: usize, options: &Options) -> Vec<f64> {
    let get_quantile = |rank| -((rank as f64 + 0.5) / relay_count as f64).ln();
    let mut shares = Vec::from_iter((0..relay_count).map(|rank| (options.stolen_share * get_quantile(rank)).min(0.55)));
    shares.shuffle(&mut derive_rng(options.noise_seed, "stolen shares", 0));
    shares
}

fn draw_exponential(rng: &mut impl Rng, mean: Duration) -> Duration {
    mean.mul_f64(-(1.0 - rng.random::<f64>()).ln())
}

impl Stalls {
    /// The machine loses about `stolen_share` of its time.
    pub fn new(stolen_share: f64) -> Self {
        Self { mean_share: stolen_share, share: stolen_share }
    }

    /// Returns the duration of a stall that starts now, and the delay until the start of the next one.
    pub fn draw_stall(&mut self, rng: &mut impl Rng) -> (Duration, Duration) {
        if rng.random_ratio(1, PERIOD_CYCLE_COUNT) {
            self.share = self.mean_share * (1.0 + rng.random_range(-MAX_SHARE_DEVIATION..MAX_SHARE_DEVIATION));
        }
        let factor = if rng.random_ratio(1, LONG_STALL_INTERVAL) { LONG_STALL_FACTOR } else { 1 };
        let duration = draw_exponential(rng, CYCLE_DURATION.mul_f64(self.share)) * factor;
        (duration, duration + draw_exponential(rng, CYCLE_DURATION.mul_f64(1.0 - self.share)))
    }
}

/// Draws the duration of an fsync on such a machine: 3 ms on average, and ten times the usual in one of fifty.
pub fn draw_fsync_duration(rng: &mut impl Rng) -> Duration {
    let factor = if rng.random_ratio(1, 50) { 10 } else { 1 };
    (Duration::from_millis(1) + draw_exponential(rng, Duration::from_micros(1500))) * factor
}
