//! `selkie network`: the operator's commands.

mod capacity;
mod check;
mod create;
mod departures;
mod duties;
mod links;
mod monitor;
mod placement;
mod protocol;
mod registry_check;
mod restore;
mod status;

use anyhow::Result;

pub use self::status::{MAX_CONCURRENT_QUERIES, QUERY_TIMEOUT, connect_to_network};
use crate::home::Home;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the network file, the root key with its successor and a delegate, and the issuer's key
    Create(create::Arguments),
    /// Serve the whole network's health to Prometheus, until SIGINT or SIGTERM
    Monitor(monitor::Arguments),
    /// Rebuild the registry from a backup, after the loss of three or more replicas' disks or keys
    Restore(restore::Arguments),
    /// Show the registry, the newest root, and each relay's state, rates and rejections
    Status(status::Arguments),
}

pub async fn run_command(command: Command, home: &Home, output: Output) -> Result<()> {
    match command {
        Command::Create(arguments) => create::create_network(&arguments, output),
        Command::Monitor(arguments) => monitor::run_monitor(arguments, home).await,
        Command::Restore(arguments) => restore::restore_registry(&arguments, output).await,
        Command::Status(arguments) => status::print_status(&arguments, output).await,
    }
}
