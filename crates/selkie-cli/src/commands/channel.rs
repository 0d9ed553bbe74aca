//! `selkie channel`: the channels of one home. They use the network only to date a rotation, and to tell a channel or the member's other devices of a change.

use std::time::Duration;

use anyhow::Result;
use selkie_client::{Client, Invite};
use serde_json::json;

use super::network_wait::wait_for_network;
use super::outbox::flush_outbox;
use crate::home::Home;
use crate::output::{Output, print_notice};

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
    List {
        /// Print the archived channels instead
        #[arg(long)]
        archived: bool,
    },
    /// Replace a channel's secret from the next epoch on, and print the new invite code for the members who stay
    Rotate {
        /// The channel
        name: String,
        /// The code that another member's `rotate` has printed, to follow that rotation
        invite: Vec<String>,
    },
    /// Send the messages that wait because the channel's secret may have been replaced. A removed member can read them
    Release {
        /// The channel
        name: String,
    },
    /// Leave a channel, and keep its messages for `history`. `join` returns to it
    Archive {
        /// The channel
        name: String,
    },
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
    let is_change = match &command {
        Command::Rotate { .. } | Command::Archive { .. } | Command::Leave { .. } => true,
        Command::Join { name, .. } => client.list_archived_channels()?.contains(name),
        _ => false,
    };
    match command {
        Command::Create { name } => print_invite(&name, client.create_channel(&name)?)?,
        Command::Invite { name } => print_invite(&name, client.get_invite(&name)?)?,
        Command::Join { name, invite } => {
            client.join_channel(&name, &invite.concat().parse()?)?;
            output.print_result(format_args!("joined {name}"), json!({ "channel": name }))?;
        }
        Command::Rotate { name, invite } if invite.is_empty() => {
            // The catch-up confirms the time, and brings the rotations of the member's other devices, which the new one has to follow.
            client.get_invite(&name)?;
            wait_for_network(&client, Duration::ZERO, async { client.wait_until_caught_up().await.map(drop) }).await?;
            print_invite(&name, client.rotate_channel(&name)?)?
        }
        Command::Rotate { name, invite } => {
            client.apply_rotation(&name, &invite.concat().parse()?)?;
            output.print_result(format_args!("rotated {name}"), json!({ "channel": name }))?;
        }
        Command::Release { name } => {
            client.release_channel(&name)?;
            output.print_result(format_args!("released {name}"), json!({ "channel": name }))?;
            flush_outbox(&client, None, None).await;
        }
        Command::Archive { name } => {
            client.archive_channel(&name)?;
            output.print_result(format_args!("archived {name}"), json!({ "channel": name }))?;
        }
        Command::List { archived } => {
            for name in if archived { client.list_archived_channels()? } else { client.list_channels()? } {
                output.print_result(&name, json!({ "channel": name }))?;
            }
        }
        Command::Leave { name } => {
            client.leave_channel(&name)?;
            output.print_result(format_args!("left {name}"), json!({ "channel": name }))?;
        }
    }
    // The channel has to stop waking this home, and the other devices have to follow.
    if is_change && client.has_due_updates()? {
        flush_outbox(&client, None, None).await;
    }
    if is_change && client.has_unsent_changes()? {
        print_notice("The change has not left this home yet, and leaves with the next `send`, `listen` or `chat`");
    }
    Ok(())
}

/// Says on standard error why the messages to the channel `name` wait, once it is held. It never returns.
pub async fn report_hold<T>(client: &Client, name: &str) -> T {
    let mut changes = client.watch_changes();
    while !client.list_held_channels().is_ok_and(|names| names.iter().any(|held_name| held_name == name)) {
        changes.changed().await.expect("the client holds the sender");
    }
    print_notice(format_args!(
        "The secret of {name} may have been replaced, so its messages wait. Pass the new code to `channel rotate`, or run `channel release`"
    ));
    std::future::pending().await
}
