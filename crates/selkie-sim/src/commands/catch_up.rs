//! `selkie-sim catch-up`.

use std::path::PathBuf;

use anyhow::Result;
use selkie_sim::catch_up::{PhoneReturn, measure_catch_up};
use selkie_sim::plan::Plan;
use selkie_sim::report::Percentiles;
use selkie_sim::workload::Workload;

use super::open_files::raise_file_limit;
use super::run::run_until_signal;

#[derive(clap::Args)]
pub struct Arguments {
    /// The workload file. Its online members were offline for all of its duration_s
    workload: PathBuf,
}

/// Prints a JSON line for each phone, and then the percentiles of their times.
pub fn run_catch_up(Arguments { workload }: Arguments) -> Result<()> {
    selkie_devnet::exit_with_parent();
    raise_file_limit()?;
    let plan = Plan::new(Workload::load(&workload)?);
    let directory = tempfile::Builder::new().prefix("selkie-sim-").tempdir()?;
    let mut returns = Vec::new();
    let record_return = |phone: PhoneReturn| {
        println!("{}", serde_json::json!(phone));
        returns.push(phone);
    };
    run_until_signal(measure_catch_up(plan, &std::env::current_exe()?, directory.path(), record_return))?;
    println!("{:<24}{}", "every message", Percentiles::from_iter(returns.iter().map(|phone| phone.receive_ms)));
    println!("{:<24}{}", "every epoch complete", Percentiles::from_iter(returns.iter().map(|phone| phone.complete_ms)));
    Ok(())
}
