//! Alternating measurements in thread CPU time.

use std::hint::black_box;
use std::time::Duration;

use cpu_time::ThreadTime;
use serde_json::{Map, Value};

/// Each side of a comparison runs this many times.
pub const ROUND_COUNT: usize = 7;

/// Runs `work`, which performs `operation_count` operations on this thread, and returns the CPU time of each.
pub fn measure_cpu_time<T>(operation_count: usize, work: impl FnOnce() -> T) -> Duration {
    let start = ThreadTime::now();
    black_box(work());
    start.elapsed() / operation_count as u32
}

/// Alternates the two sides, which return the time of one operation. Prints the medians and the range of the
/// speedup, and returns its median.
pub fn compare_sides(name: &str, mut zerokit: impl FnMut() -> Duration, mut selkie: impl FnMut() -> Duration) -> f64 {
    let to_microseconds = |time: Duration| time.as_secs_f64() * 1e6;
    let rounds = [(); ROUND_COUNT].map(|()| (to_microseconds(zerokit()), to_microseconds(selkie())));
    let [_, zerokit_time, _] = summarize_rounds(rounds.map(|(zerokit, _)| zerokit));
    let [_, selkie_time, _] = summarize_rounds(rounds.map(|(_, selkie)| selkie));
    let [worst, median, best] = summarize_rounds(rounds.map(|(zerokit, selkie)| zerokit / selkie));
    println!(
        "{name:<28} zerokit {zerokit_time:>9.1} µs   selkie {selkie_time:>9.1} µs   {median:>6.2}x ({worst:.2} to {best:.2})"
    );
    median
}

/// The minimum, median and maximum.
fn summarize_rounds(mut values: [f64; ROUND_COUNT]) -> [f64; 3] {
    values.sort_by(f64::total_cmp);
    [values[0], values[ROUND_COUNT / 2], values[ROUND_COUNT - 1]]
}

/// The speedups of the final JSON line.
#[derive(Default)]
pub struct Report(Map<String, Value>);

impl Report {
    /// Runs [`compare_sides`] and records the median speedup under `key`.
    pub fn record_speedup(&mut self, key: &str, zerokit: impl FnMut() -> Duration, selkie: impl FnMut() -> Duration) {
        let speedup = compare_sides(key, zerokit, selkie);
        self.0.insert(key.to_owned(), ((speedup * 100.0).round() / 100.0).into());
    }

    pub fn into_json(self) -> Value {
        self.0.into()
    }
}
