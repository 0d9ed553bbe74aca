//! The `selkie-sim` program.

mod commands;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::Parser;
use selkie_sim::audit::Tap;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Drives a Selkie test network with load, attacks and faults, and checks every promise.
///
/// The exit status is 0 if every promise was kept, 1 if one was violated, 2 if the run could not be made, and 3 if
/// every promise was kept but the load generator was starved.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Start a network, drive it as a workload file says, and check the recorded history
    Run(commands::run::Arguments),
    /// Merge and check the histories of a run that was split over machines
    Merge(commands::merge::Arguments),
    /// Measure how long phones that have missed a whole workload take to read it
    CatchUp(commands::catch_up::Arguments),
    /// Print the summary of a JSON report, and write it as an HTML page or an SVG plot
    Render(commands::render::Arguments),
    /// Plot latency and acceptance against load, with one point for each JSON report
    PlotLoad(commands::render::PlotLoadArguments),
    /// One relay of a run
    #[command(hide = true)]
    Relay {
        #[arg(long)]
        config: PathBuf,
        #[arg(long)]
        conditions: String,
    },
    /// The push gateway of a run
    #[command(hide = true)]
    Gateway {
        #[arg(long)]
        config: PathBuf,
    },
}

fn main() -> ExitCode {
    selkie_registry::exit_on_panic();
    execute_command(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn execute_command(command: Command) -> Result<ExitCode> {
    let default_filter = if matches!(command, Command::Relay { .. }) { "info,openraft=off" } else { "warn" };
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| default_filter.into());
    let terminal = tracing_subscriber::fmt::layer().with_ansi(false).log_internal_errors(false);
    let terminal = terminal.with_writer(std::io::stderr).with_filter(filter);
    let tap = if let Command::Relay { config, .. } = &command { Some(Tap::create(config)?) } else { None };
    tracing_subscriber::registry().with(terminal).with(tap.as_ref().map(Tap::build_log_layer)).init();
    match command {
        Command::Run(arguments) => commands::run::run_workload(arguments),
        Command::Merge(arguments) => commands::merge::merge_histories(arguments),
        Command::CatchUp(arguments) => commands::catch_up::run_catch_up(arguments).map(|()| ExitCode::SUCCESS),
        Command::Render(arguments) => commands::render::render_report(arguments).map(|()| ExitCode::SUCCESS),
        Command::PlotLoad(arguments) => commands::render::write_load_plot(arguments).map(|()| ExitCode::SUCCESS),
        Command::Gateway { config } => selkie_sim::fleet::run_gateway(&config).map(|()| ExitCode::SUCCESS),
        Command::Relay { config, conditions } => {
            selkie_sim::relay::run_relay(&config, &conditions, tap.expect("a relay has a tap"))
                .map(|()| ExitCode::SUCCESS)
        }
    }
}
