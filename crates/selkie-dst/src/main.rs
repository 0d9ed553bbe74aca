//! Runs a range of seeds, and prints each one that fails.

use std::process::ExitCode;

use clap::Parser;
use rayon::prelude::*;
use selkie_dst::{Scenario, Totals, run_scenario};

/// Deterministic simulation of Selkie's relays and clients under seeded faults. Exits with 1 if a seed fails.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many consecutive seeds to run, on all cores.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Print each fault, send and frame to standard error.
    #[arg(long)]
    trace: bool,
}

fn main() -> ExitCode {
    let Arguments { seed, count, trace } = Arguments::parse();
    let run_seed = |seed| {
        let outcome = std::panic::catch_unwind(|| run_scenario(&Scenario::generate(seed), trace));
        let (violations, totals) = outcome
            .map_or_else(|_| (vec!["panic".into()], Totals::default()), |outcome| (outcome.violations, outcome.totals));
        if let Some(first) = violations.first() {
            println!("seed {seed}: {first} ({} violations)", violations.len());
        }
        (u64::from(!violations.is_empty()), totals)
    };
    let (failed_count, totals) = (seed..seed.saturating_add(count))
        .par_bridge()
        .map(run_seed)
        .reduce(Default::default, |left, right| (left.0 + right.0, left.1.merge(right.1)));
    println!("{totals}\n{} passed, {failed_count} failed", count - failed_count);
    ExitCode::from(u8::from(failed_count > 0))
}
