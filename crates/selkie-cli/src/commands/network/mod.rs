//! `selkie network`: the operator's commands.

mod create;
mod status;

use anyhow::Result;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create the network file, the operator's key and the issuer's key
    Create(create::Arguments),
    /// Show the registry, the newest root, and each relay's state, rates and rejections
    Status(status::Arguments),
}

pub async fn run_command(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Create(arguments) => create::create_network(&arguments, output),
        Command::Status(arguments) => status::print_status(&arguments, output).await,
    }
}
