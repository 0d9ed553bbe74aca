//! `selkie history`, which does not use the network.

use anyhow::Result;
use selkie_client::{HistoryEntry, SendState};

use super::listen::describe_payload;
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
