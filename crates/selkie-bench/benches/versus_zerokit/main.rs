//! Compares proving and verification with zerokit on one core.
//!
//! The last line of output is a JSON object of speedups: zerokit's CPU time divided by ours.
//! `cargo bench --bench versus_zerokit -- verify` runs one section alone.

mod proving;
mod timing;
mod verification;
mod zerokit;

use timing::Report;
use zerokit::Zerokit;

/// Measures one group of operations and records their speedups.
type Section = fn(&Zerokit, &mut Report);

const SECTIONS: &[(&str, Section)] = &[("verify", verification::run), ("prove", proving::run)];

fn main() {
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    let zerokit = Zerokit::new();
    let mut report = Report::default();
    for (name, run_section) in SECTIONS {
        if filter.as_ref().is_none_or(|filter| name.contains(filter)) {
            run_section(&zerokit, &mut report);
        }
    }
    println!("{}", report.into_json());
}
