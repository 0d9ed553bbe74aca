//! `selkie contact`: direct chats, the inbox and the published address.

use std::time::Duration;

use anyhow::Result;
use selkie_client::{Client, Contact, ContactRequest, ContactState, Error};
use serde_json::json;

use super::member::explain_membership;
use super::message::report_outcome;
use super::network_wait::wait_for_network;
use super::outages::report_outages;
use super::outbox::flush_outbox;
use crate::home::Home;
use crate::output::{Output, escape_controls, print_notice};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a secret code for one person to accept. Texts to NAME wait until then
    Invite {
        /// This member's own name for the contact
        name: String,
    },
    /// Accept a code from `contact invite`
    Accept {
        /// This member's own name for the contact
        name: String,
        /// The code; spaces and line breaks in it are ignored
        #[arg(required = true)]
        code: Vec<String>,
    },
    /// Print the contacts, and the state of each that is not active
    List,
    /// Drop a contact's messages for good, or cancel an invite
    Block {
        /// The contact
        name: String,
    },
    /// Block a contact, erase its keys and messages, and free its name
    Remove {
        /// The contact
        name: String,
    },
    /// Move to a new inbox, to which no blocked contact can write
    ChangeInbox,
    /// Print an address at which anybody can ask to become a contact
    Publish,
    /// Stop reading the published address
    Unpublish,
    /// Ask the owner of a published address to become a contact
    Request {
        /// This member's own name for the contact
        name: String,
        /// The output of `contact publish`
        address: String,
        /// The chat's first message, up to 1,024 bytes
        #[arg(default_value = "")]
        text: String,
    },
    /// Print the id and text of each request
    Requests,
    /// Make the sender of a request a contact
    Approve {
        /// This member's own name for the contact
        name: String,
        /// The id from `contact requests`
        id: String,
    },
    /// Delete requests, without telling their senders
    Ignore {
        /// The ids from `contact requests`
        #[arg(required = true)]
        ids: Vec<String>,
    },
}

pub async fn run_command(command: Command, home: &Home, output: Output) -> Result<()> {
    let client = home.open_client()?;
    let is_change = !matches!(command, Command::List | Command::Requests);
    let result = apply_command(command, &client, output).await;
    let result = result.map_err(|error| error.downcast().map_or_else(|error| error, explain_membership));
    if result.is_ok() {
        flush_outbox(&client, None, None).await;
        if client.has_due_updates()? || (is_change && client.has_unsent_changes()?) {
            print_notice("The change has not left this home yet, and leaves with the next `send`, `listen` or `chat`");
        }
    }
    result
}

async fn apply_command(command: Command, client: &Client, output: Output) -> Result<()> {
    let print_change =
        |verb: &str, name: &str| output.print_result(format_args!("{verb} {name}"), json!({ "contact": name }));
    // Another device can have given the name to another person, or withdrawn the address.
    if matches!(command, Command::Block { .. } | Command::Remove { .. } | Command::Publish)
        && client.has_other_devices()?
    {
        refresh_contacts(client).await?;
    }
    match command {
        Command::Invite { name } => {
            let code = client.invite_contact(&name)?;
            output.print_result(&code, json!({ "contact": name, "invite": code }))?;
        }
        Command::Accept { name, code } => {
            client.accept_contact(&name, &code.concat())?;
            print_change("accepted", &name)?;
        }
        Command::List => {
            refresh_contacts(client).await?;
            client.list_contacts()?.iter().try_for_each(|contact| print_contact(contact, output))?;
        }
        Command::Block { name } => {
            // An unknown name fails below, as a contact's.
            _ = find_chat(client, &name).await;
            client.block_contact(&name)?;
            print_change("blocked", &name)?;
        }
        Command::Remove { name } => {
            _ = find_chat(client, &name).await;
            client.remove_contact(&name)?;
            print_change("removed", &name)?;
        }
        Command::ChangeInbox => {
            // A block from another device has to be known first.
            refresh_contacts(client).await?;
            client.change_inbox()?;
            let count = client.list_contacts()?.iter().filter(|contact| contact.uses_old_inbox).count();
            let text = format!("changed the inbox; the old one is read until {count} contact(s) have left it");
            output.print_result(text, json!({ "old_inbox_contacts": count }))?;
        }
        Command::Publish => {
            let address = client.publish_address()?;
            output.print_result(&address, json!({ "address": address }))?;
        }
        Command::Unpublish => {
            refresh_contacts(client).await?;
            client.withdraw_address()?;
            output.print_result("no address is published", json!({ "address": null }))?;
        }
        Command::Request { name, address, text } => {
            let id = client.request_contact(&name, &address, text.as_bytes())?;
            report_outcome(client, id, report_outages(client, client.wait_until_settled(id)).await?, output)?;
        }
        Command::Requests => {
            refresh_contacts(client).await?;
            client.list_contact_requests()?.iter().try_for_each(|request| print_request(request, output))?;
        }
        Command::Approve { name, id } => {
            client.accept_contact_request(&id, &name)?;
            print_change("approved", &name)?;
        }
        Command::Ignore { ids } => {
            for id in ids {
                client.ignore_contact_request(&id)?;
                output.print_result(format_args!("ignored {id}"), json!({ "id": id }))?;
            }
        }
    }
    Ok(())
}

/// Fails unless a channel or contact is called `name`. Before that, it reads what the member's other devices have added.
pub async fn find_chat(client: &Client, name: &str) -> Result<()> {
    if matches!(client.check_chat(name), Err(Error::UnknownChannel(_))) {
        refresh_contacts(client).await?;
    }
    Ok(client.check_chat(name)?)
}

/// Says on standard error why a text to `name` cannot leave yet, if that is a contact without an address.
pub async fn report_missing_acceptance(client: &Client, name: &str) -> selkie_client::Result<()> {
    let is_waiting = |contact: &Contact| {
        contact.name == name && matches!(contact.state, ContactState::Invited | ContactState::Requested)
    };
    if client.list_contacts()?.iter().any(is_waiting) {
        client.wait_until_caught_up().await?;
        if client.list_contacts()?.iter().any(is_waiting) {
            print_notice(format_args!("The message leaves once {name} has accepted; waiting"));
        }
    }
    Ok(())
}

/// Reads the inboxes and the changes from the member's other devices, as far as the network allows.
async fn refresh_contacts(client: &Client) -> Result<()> {
    let has_source = client.get_status()?.membership.can_send();
    let catch_up = async { client.wait_until_caught_up().await.map(drop) };
    if has_source && !matches!(wait_for_network(client, Duration::ZERO, catch_up).await, Ok(true)) {
        print_notice("The network has not answered, so recent changes may be missing");
    }
    Ok(())
}

fn print_contact(Contact { name, state, uses_old_inbox }: &Contact, output: Output) -> std::io::Result<()> {
    let state_note = (*state != ContactState::Active).then(|| state.to_string());
    let notes = Vec::from_iter(state_note.into_iter().chain(uses_old_inbox.then(|| "uses an old inbox".into())));
    let text = if notes.is_empty() { name.clone() } else { format!("{name} ({})", notes.join(", ")) };
    output.print_result(text, json!({ "contact": name, "state": state.to_string(), "uses_old_inbox": uses_old_inbox }))
}

fn print_request(
    ContactRequest { id, epoch, text, reused_invite }: &ContactRequest,
    output: Output,
) -> std::io::Result<()> {
    let text = String::from_utf8_lossy(text);
    // The note precedes the colon, so that no text can imitate it.
    let note = reused_invite.as_ref().map(|name| format!(" (has used the invite of {name})")).unwrap_or_default();
    let json = json!({ "id": id, "epoch": epoch.0, "text": text, "reused_invite": reused_invite });
    output.print_result(format_args!("{id}{note}: {}", escape_controls(&text)), json)
}
