//! What one message costs the relays' roles, in CPU time, frames and bytes, on the peak's traffic mix.
//!
//! Whole relays run on one thread under a simulated clock, with frames encoded and decoded as on a link. There are no
//! sockets, TLS or files, and proofs are counted instead of verified. `journal/cost.md` has the figures.

mod cluster;
mod costs;
mod phones;

use std::time::Duration;

use clap::Parser;

use self::cluster::Cluster;
use self::phones::Phones;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The load rises for this long, and runs for as long again before the measurement.
const RAMP_DURATION: Duration = Duration::from_millis(1500);

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 8)]
    relay_count: usize,
    /// Messages per second and relay. The peak has 50.
    #[arg(long, default_value_t = 1200)]
    relay_rate: usize,
    /// One-way latencies between relays are spread evenly from 1 ms to this.
    #[arg(long, default_value_t = 1)]
    max_latency_ms: u64,
    /// The measured time, on the simulated clock.
    #[arg(long, default_value_t = 2)]
    duration_s: u64,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

/// Offers `rate` messages per second for `duration`.
fn run_load(cluster: &mut Cluster, phones: &mut Phones, rate: usize, duration: Duration) {
    for elapsed_ms in 0..duration.as_millis() as usize {
        for _ in rate * elapsed_ms / 1000..rate * (elapsed_ms + 1) / 1000 {
            phones.publish_message(cluster);
        }
        phones.receive_frames(cluster.run_millisecond());
    }
}

fn main() {
    let options = Options::parse();
    let rate = options.relay_count * options.relay_rate;
    let mut cluster = Cluster::start(options.relay_count, options.max_latency_ms);
    let mut phones = Phones::connect(&mut cluster, rate);
    for step in 1..=20 {
        run_load(&mut cluster, &mut phones, rate * step.min(10) / 10, RAMP_DURATION / 10);
    }
    let warm_up_count = phones.accepted_count;
    cluster.take_costs();
    run_load(&mut cluster, &mut phones, rate, Duration::from_secs(options.duration_s));
    cluster.take_costs().print_table(phones.accepted_count - warm_up_count, options.duration_s);
    run_load(&mut cluster, &mut phones, 0, Duration::from_secs(2));
    phones.check_outcomes();
}
