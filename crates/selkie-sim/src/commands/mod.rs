//! The subcommands, and the output that they share.

pub mod catch_up;
mod local_split;
pub mod merge;
mod open_files;
pub mod render;
pub mod run;
mod split;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use selkie_sim::history::History;
use selkie_sim::plan::Plan;
use selkie_sim::report::Report;

/// The exit status of a run that kept every promise with a starved load generator.
const STARVED_STATUS: u8 = 3;

fn get_history_name(machine: u32) -> String {
    format!("machine-{machine}.history")
}

/// Where the result goes, besides the summary on standard output.
#[derive(clap::Args)]
pub struct ReportArguments {
    /// Write the JSON report to this file
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    #[command(flatten)]
    render: render::RenderOptions,
}

impl ReportArguments {
    /// Fails now, and not after the run, if the report cannot be written.
    fn check_paths(&self) -> Result<()> {
        Ok(self.report.iter().chain(self.render.list_paths()).try_for_each(|path| fs_err::write(path, ""))?)
    }

    /// Checks `history`, and writes the report.
    fn report_history(&self, plan: &Plan, mut history: History) -> Result<ExitCode> {
        let report = Report::new(&plan.workload, &plan.topology, &mut history);
        if let Some(path) = &self.report {
            fs_err::write(path, serde_json::to_string_pretty(&report)? + "\n")?;
        }
        print!("{report}");
        self.render.write_files(&report)?;
        if !report.violations.is_empty() {
            return Ok(ExitCode::FAILURE);
        }
        if report.traffic.generators.count_starved() > 0 {
            eprintln!(
                "error: the load generator was starved, so the latencies are not the network's: give the phones more cores"
            );
            return Ok(ExitCode::from(STARVED_STATUS));
        }
        Ok(ExitCode::SUCCESS)
    }
}
