//! `selkie identity`: backup and transfer of a member's keys.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use selkie_client::{Client, Error};
use serde_json::json;

use super::member::{count_queued_messages, explain_membership, warn_of_queued_messages};
use crate::home::Home;
use crate::output::{Output, print_notice, start_spinner};

/// After this long, `import` or `refund` leaves the takeover to the next command.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the identity and its channels as one code. Whoever has the code can send as this member
    Export,
    /// Read such a code from standard input, and take the identity over
    Import {
        /// The network file of the network that the identity belongs to
        #[arg(long, value_name = "FILE")]
        network: PathBuf,
    },
    /// Make this the home that sends for the member. Its other homes stop, and the first message waits 20 to 80 s
    TakeOver,
}

pub async fn run_command(command: Command, home: &Home, output: Output) -> Result<()> {
    match command {
        Command::Export => {
            let directory = home.get_directory()?;
            let (code, queued_count) = if Client::is_home_read_only(directory) {
                Client::export_read_only_home(directory)?
            } else {
                match export_writable_home(home) {
                    // A migration fails on a full disk.
                    Err(error) if matches!(error.downcast_ref(), Some(Error::Database(_))) => {
                        Client::export_read_only_home(directory).map_err(|_| error)?
                    }
                    result => result?,
                }
            };
            warn_of_queued_messages(queued_count, "are not in the code, and leave only while this home is active");
            output.print_result(&code, json!({ "identity": code }))?;
        }
        Command::Import { network } => {
            let code = io::read_to_string(io::stdin()).context("cannot read the identity code from standard input")?;
            let client = home.create_client(&network)?;
            client.import_identity(&code)?;
            let channels = client.list_channels()?;
            let spinner = start_spinner("Taking over");
            let json = json!({ "channels": channels, "is_taken_over": finish_takeover(&client).await });
            drop(spinner);
            output.print_result(format_args!("imported the identity and {} channel(s)", channels.len()), json)?;
        }
        Command::TakeOver => {
            let (client, spinner) = (home.open_client()?, start_spinner("Taking over"));
            client.take_over().await.map_err(explain_membership)?;
            drop(spinner);
            output.print_result("this home sends for the member", json!({ "is_taken_over": true }))?;
        }
    }
    Ok(())
}

/// Returns the identity code and the number of queued messages.
fn export_writable_home(home: &Home) -> Result<(String, u64)> {
    let client = home.open_client()?;
    Ok((client.export_identity()?, count_queued_messages(&client)?))
}

/// Waits for a takeover that the home has started, and returns whether it is complete. If not, it says why.
pub async fn finish_takeover(client: &Client) -> bool {
    match tokio::time::timeout(TAKEOVER_TIMEOUT, client.take_over()).await {
        Ok(Ok(())) => return true,
        Ok(Err(error)) => print_notice(format_args!("This home cannot send yet: {:#}", explain_membership(error))),
        Err(_) => print_notice(
            "The takeover continues with the next `send`, `listen` or `chat`; any other home works until then",
        ),
    }
    false
}
