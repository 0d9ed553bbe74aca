//! Runs a range of seeds, and prints each one that fails.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering};

use clap::Parser;
use rayon::prelude::*;
use selkie_dst::{Scenario, Totals, run_replicas, run_scenario};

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
    /// Give every seed a liar that also drops, repeats, delays, pads and mutates frames.
    #[arg(long)]
    tamper: bool,
    /// Run five real registry replicas instead, one of which tampers. Their timers are not seeded, so a replay may differ.
    #[arg(long, conflicts_with = "tamper")]
    replicas: bool,
    /// Cut Europe or Asia-Pacific off for ten minutes instead, and check the deadlines of delivery on both sides.
    #[arg(long, conflicts_with_all = ["tamper", "replicas"])]
    zone_cut: bool,
    /// Cut a zone off for 4 s instead, and send one message before any relay has noticed.
    #[arg(long, conflicts_with_all = ["tamper", "replicas", "zone_cut"])]
    zone_cut_start: bool,
    /// Call `prepare` before each send, so that ids are reserved ahead of their messages.
    #[arg(long, conflicts_with = "replicas")]
    prepare: bool,
    /// Give each member two devices, which send side by side. With `--tamper`, a probe of progress fails if they have used up their quota.
    #[arg(long, conflicts_with_all = ["replicas", "zone_cut", "prepare"])]
    devices: bool,
    /// Print each fault, send, lie and frame to standard error.
    #[arg(long)]
    trace: bool,
}

/// Returns the first and the number of each group of violations that differ only in their numbers and ids.
fn group_violations(violations: &[String]) -> impl Iterator<Item = (&String, usize)> {
    let mut groups = BTreeMap::new();
    for violation in violations {
        let words: Vec<_> = violation.split(' ').filter(|word| !word.contains(char::is_numeric)).collect();
        groups.entry(words).or_insert((violation, 0)).1 += 1;
    }
    groups.into_values()
}

fn main() -> ExitCode {
    let Arguments { seed, count, tamper, replicas, zone_cut, zone_cut_start, prepare, devices, trace } =
        Arguments::parse();
    if trace {
        tracing_subscriber::fmt()
            .with_env_filter("selkie=debug")
            .without_time()
            .with_ansi(false)
            .with_writer(std::io::stderr)
            .init();
    }
    // Tokio catches a task's panic, so the seed may pass although a replica has lost that task.
    static HAS_PANICKED: AtomicBool = AtomicBool::new(false);
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.store(true, Ordering::Relaxed);
        print_panic(panic);
    }));
    let generate_scenario = match (tamper, zone_cut, zone_cut_start) {
        (true, ..) => Scenario::generate_with_tampering,
        (_, true, _) => Scenario::generate_zone_cut,
        (.., true) => Scenario::generate_zone_cut_start,
        _ => Scenario::generate,
    };
    let generate_scenario = |seed| match (prepare, devices) {
        (true, _) => generate_scenario(seed).prepare_messages(),
        (_, true) => generate_scenario(seed).pair_devices(),
        _ => generate_scenario(seed),
    };
    let run_seed = |seed| {
        let outcome = std::panic::catch_unwind(|| {
            if replicas { run_replicas(seed) } else { run_scenario(&generate_scenario(seed), trace) }
        });
        let (violations, totals) = outcome
            .map_or_else(|_| (vec!["panic".into()], Totals::default()), |outcome| (outcome.violations, outcome.totals));
        for (first, count) in group_violations(&violations) {
            println!("seed {seed}: {first} ({count} such violations)");
        }
        (u64::from(!violations.is_empty()), totals)
    };
    let (failed_count, totals) = (seed..seed.saturating_add(count))
        .par_bridge()
        .map(run_seed)
        .reduce(Default::default, |left, right| (left.0 + right.0, left.1.merge(right.1)));
    println!("{totals}\n{} passed, {failed_count} failed", count - failed_count);
    ExitCode::from(u8::from(failed_count > 0 || HAS_PANICKED.load(Ordering::Relaxed)))
}
