//! `selkie history` and `delete`, which do not use the network.

use anyhow::{Result, ensure};
use selkie_client::{HistoryEntry, MessageUid, SendState, SortKey};
use serde_json::json;

use super::listen::describe_payload;
use super::message::parse_id;
use crate::home::Home;
use crate::output::{Output, format_time};

#[derive(clap::Args)]
pub struct Arguments {
    /// The channel or contact
    name: String,
    /// How many of the last messages to print
    #[arg(long, default_value_t = 50)]
    count: usize,
}

pub fn print_history(arguments: Arguments, home: &Home, output: Output) -> Result<()> {
    for entry in home.open_client()?.list_history(&arguments.name, arguments.count)? {
        let ((text, mut json), state) = (describe_payload(entry.id, &entry.payload, None), describe_state(&entry));
        json["state"] = state.into();
        (json["sort_key"], json["is_backdated"]) = (entry.sort_key.to_string().into(), entry.is_backdated.into());
        let mark = if entry.is_backdated { "?" } else { " " };
        output.print_result(format_args!("{}{mark} {} {state:11} {text}", format_time(entry.time), entry.id), json)?;
    }
    Ok(())
}

fn describe_state(entry: &HistoryEntry) -> &'static str {
    match (&entry.send_state, entry.stop_reason) {
        (_, Some(reason)) => reason.name(),
        (None, _) => "received",
        (Some(SendState::Pending), _) => "pending",
        (Some(SendState::Accepted { .. }), _) => "accepted",
        (Some(SendState::Rejected { .. }), _) => "rejected",
        (Some(SendState::Unconfirmed), _) => "unconfirmed",
    }
}

#[derive(clap::Args)]
pub struct DeleteArguments {
    /// The channel or contact
    name: String,
    /// The message's id, as `send` and `history` print it
    #[arg(value_parser = parse_id)]
    id: MessageUid,
    /// Selects one of several messages with this id, by the `sort_key` that `history --json` prints
    #[arg(long, value_name = "KEY")]
    sort_key: Option<SortKey>,
}

pub fn delete_message(
    DeleteArguments { name, id, sort_key }: DeleteArguments,
    home: &Home,
    output: Output,
) -> Result<()> {
    let client = home.open_suspended_client(false)?;
    let (was_found, condition) = match sort_key {
        Some(sort_key) => (client.delete_message_at(&name, id, sort_key)?, format!(" and the sort key {sort_key}")),
        None => (client.delete_message(&name, id)?, String::new()),
    };
    ensure!(was_found, "{name:?} has no message with the id {id}{condition}");
    Ok(output.print_result("deleted", json!({ "id": id.to_string() }))?)
}
