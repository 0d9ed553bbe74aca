//! `selkie channel`: the channels of one home. None of these commands uses the network.

use anyhow::Result;
use selkie_client::Invite;
use serde_json::json;

use super::outbox::flush_outbox;
use crate::home::Home;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a channel and print its invite code. Whoever has the code can read and write the channel
    Create {
        /// This home's own name for the channel
        name: String,
    },
    /// Join a channel. Messages since its invite was made are received
    Join {
        /// This home's own name for the channel
        name: String,
        /// The invite code; spaces and line breaks in it are ignored
        #[arg(required = true)]
        invite: Vec<String>,
    },
    /// Print a channel's invite code again
    Invite {
        /// The channel
        name: String,
    },
    /// Print the names of the channels
    List,
    /// Leave a channel, and erase its secret and its messages, queued ones included
    Leave {
        /// The channel
        name: String,
    },
}

pub async fn run_command(command: Command, home: &Home, output: Output) -> Result<()> {
    let client = home.open_client()?;
    let print_invite = |name: &str, invite: Invite| {
        output.print_result(invite.to_code(), json!({ "channel": name, "invite": invite.to_code() }))
    };
    match command {
        Command::Create { name } => print_invite(&name, client.create_channel(&name)?)?,
        Command::Invite { name } => print_invite(&name, client.get_invite(&name)?)?,
        Command::Join { name, invite } => {
            client.join_channel(&name, &invite.concat().parse()?)?;
            output.print_result(format_args!("joined {name}"), json!({ "channel": name }))?;
        }
        Command::List => {
            for name in client.list_channels()? {
                output.print_result(&name, json!({ "channel": name }))?;
            }
        }
        Command::Leave { name } => {
            client.leave_channel(&name)?;
            output.print_result(format_args!("left {name}"), json!({ "channel": name }))?;
            // The channel has to stop waking this home.
            if client.has_due_updates()? {
                flush_outbox(&client, None, None).await;
            }
        }
    }
    Ok(())
}
