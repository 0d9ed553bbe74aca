//! `selkie identity`: backup and transfer of a member's keys.

use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;

use crate::home::Home;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the identity and its channels as one code. Whoever has the code can send as this member
    Export,
    /// Read such a code from standard input. Stop sending from the old home first: two homes that send in one epoch
    /// can reuse a nullifier, which forfeits the stake
    Import {
        /// The network file of the network that the identity belongs to
        #[arg(long, value_name = "FILE")]
        network: PathBuf,
    },
}

pub fn run_command(command: Command, home: &Home, output: Output) -> Result<()> {
    match command {
        Command::Export => {
            let code = home.open_client()?.export_identity()?;
            output.print_result(&code, json!({ "identity": code }))?;
        }
        Command::Import { network } => {
            let code = io::read_to_string(io::stdin()).context("cannot read the identity code from standard input")?;
            let client = home.create_client(&network)?;
            client.import_identity(&code)?;
            let channels = client.list_channels()?;
            let text = format!("imported the identity and {} channel(s)", channels.len());
            output.print_result(text, json!({ "channels": channels }))?;
        }
    }
    Ok(())
}
