//! `selkie push`: this home as a device that a gateway wakes.

use std::io::{self, Read};
use std::time::Duration;

use anyhow::{Context, Result};
use data_encoding::{BASE64, BASE64_NOPAD};
use selkie_client::{Client, PushEndpoint, PushResult, PushState};
use serde_json::json;

use super::listen::describe_message;
use super::network_wait::wait_for_network;
use crate::exit_code::IncompletePush;
use crate::home::Home;
use crate::output::{Output, escape_controls, print_notice, start_spinner};
use crate::timeout::{apply_timeout, parse_seconds};

/// Push services carry at most 4 KiB.
const MAX_PAYLOAD_BYTES: u64 = 8192;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Register with a gateway, wait until `push handle` has taken its test push, and tell the chats how to wake this home
    Enable(EnableArguments),
    /// Have the gateway forget this home
    Disable,
    /// Print the messages that one push announces. They stay unread, and no later push prints them again
    Handle {
        /// The push's payload in Base64 [default: its bytes on standard input]
        payload: Option<String>,
        /// Never load the proving key, as in a notification extension. That works for a day after `push enable`, or after the home has last stayed online
        #[arg(long)]
        no_proof: bool,
    },
    /// Stop a chat's texts from waking this home
    Mute {
        /// The channel or contact
        name: String,
    },
    /// Undo `push mute`
    Unmute {
        /// The channel or contact
        name: String,
    },
    /// Show the registration, and the chats that are muted or too large to wake every device
    Status,
}

#[derive(clap::Args)]
pub struct EnableArguments {
    /// The gateway's name in the network's directory
    #[arg(long, value_name = "NAME")]
    gateway: String,
    #[command(flatten)]
    endpoint: EndpointArguments,
    /// Exit with status 4 after this long. Running the command again continues
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct EndpointArguments {
    /// A Web Push or UnifiedPush endpoint
    #[arg(long, value_name = "URL")]
    web_push: Option<String>,
    /// An APNs device token in hexadecimal
    #[arg(long, value_name = "TOKEN")]
    apns: Option<String>,
    /// An FCM registration token
    #[arg(long, value_name = "TOKEN")]
    fcm: Option<String>,
}

pub async fn run_command(command: Command, home: &Home, output: Output) -> Result<()> {
    let client = match command {
        Command::Handle { payload, no_proof } => return handle_push(payload, no_proof, home, output).await,
        Command::Status => return print_status(&home.open_suspended_client(false)?, output),
        _ => home.open_client()?,
    };
    match &command {
        Command::Enable(arguments) => apply_timeout(arguments.timeout, enable_push(&client, arguments)).await??,
        Command::Mute { name } => client.set_muted(name, true)?,
        Command::Unmute { name } => client.set_muted(name, false)?,
        _ => client.disable_push().await?,
    }
    if !wait_for_network(&client, Duration::ZERO, client.wait_until_push_flushed()).await? {
        print_notice("Some chats have not been told yet, and will be during the next `send`, `listen` or `chat`");
    }
    print_status(&client, output)
}

async fn enable_push(client: &Client, EnableArguments { gateway, endpoint, .. }: &EnableArguments) -> Result<()> {
    let EndpointArguments { web_push, apns, fcm } = endpoint;
    let endpoint = (web_push.clone().map(|url| PushEndpoint::WebPush { url }))
        .or(apns.clone().map(|token| PushEndpoint::Apns { token }))
        .or(fcm.clone().map(|token| PushEndpoint::Fcm { token }))
        .expect("clap requires one endpoint");
    let mut changes = client.watch_changes();
    if client.enable_push(gateway, &endpoint).await? == PushState::Testing {
        print_notice("The gateway has sent a test push. Pass it to `selkie push handle`");
        while client.get_push_status()?.state == PushState::Testing {
            changes.changed().await?;
        }
    }
    let _spinner = start_spinner("Telling the chats, and proving the next day's connections");
    client.wait_until_push_flushed().await?;
    Ok(client.prepare_admissions().await?)
}

async fn handle_push(payload: Option<String>, no_proof: bool, home: &Home, output: Output) -> Result<()> {
    let mut bytes = Vec::new();
    match payload {
        Some(text) => {
            let encoding = if text.ends_with('=') { BASE64 } else { BASE64_NOPAD };
            let text = text.replace('-', "+").replace('_', "/");
            bytes = encoding.decode(text.as_bytes()).context("the payload is not Base64")?;
        }
        None => _ = io::stdin().take(MAX_PAYLOAD_BYTES).read_to_end(&mut bytes)?,
    }
    let client = home.open_suspended_client(!no_proof)?;
    let result = client.handle_push(&bytes).await?;
    if let Err(error) = print_messages(&result, output) {
        client.mark_unshown(&result)?;
        return Err(error);
    }
    if result.is_complete { Ok(()) } else { Err(IncompletePush.into()) }
}

fn print_messages(result: &PushResult, output: Output) -> Result<()> {
    for message in &result.messages {
        let (text, mut json) = describe_message(message, None);
        json["chat"] = message.channel.as_str().into();
        output.print_result(format_args!("{}: {text}", escape_controls(&message.channel)), json)?;
    }
    for request in &result.requests {
        let text = String::from_utf8_lossy(&request.text);
        let json = json!({ "request": request.id, "epoch": request.epoch.0, "text": text });
        output.print_result(format_args!("request {}: {}", request.id, escape_controls(&text)), json)?;
    }
    Ok(())
}

fn print_status(client: &Client, output: Output) -> Result<()> {
    let status = client.get_push_status()?;
    let mut text = format!("push: {}", status.state.name());
    if status.unshared_count > 0 {
        text += &format!("\nchats to tell: {}", status.unshared_count);
    }
    for (label, names) in [("muted", &status.muted_chats), ("too many devices", &status.crowded_chats)] {
        if !names.is_empty() {
            text += &format!("\n{label}: {}", escape_controls(&names.join(", ")));
        }
    }
    let json = json!({
        "state": status.state.name(),
        "unshared_count": status.unshared_count,
        "muted_chats": status.muted_chats,
        "crowded_chats": status.crowded_chats,
    });
    Ok(output.print_result(text, json)?)
}
