//! `selkie send` and `selkie cancel`.

use std::io::{self, Read};
use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use selkie_client::{Client, Error, Membership, MessageUid, Priority, SendOptions, SendState, StopReason};
use selkie_protocol::MAX_PAYLOAD_BYTES;
use serde_json::json;
use tokio::time::Instant;

use super::attachment::{check_upload, report_upload, send_file};
use super::contact::{find_chat, report_missing_acceptance};
use super::member::{describe_membership, explain_membership};
use super::network_wait::wait_for_network;
use super::outages::report_outages;
use super::outbox::flush_outbox;
use crate::exit_code::MayBeDelivered;
use crate::home::Home;
use crate::output::{Output, print_notice, start_spinner};
use crate::shutdown::watch_signals;
use crate::timeout::{TimedOut, apply_timeout, parse_seconds};

/// How long `--no-wait` reads the texts of the member's other devices.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);
/// The context of a failure after which the same `send` may be repeated.
const NOTHING_QUEUED: &str = "nothing was queued";

#[derive(clap::Args)]
pub struct SendArguments {
    /// The channel or contact
    name: String,
    /// The message, up to 65,536 bytes, or with --file its caption
    #[arg(allow_hyphen_values = true, required_unless_present_any = ["stdin", "file"])]
    text: Option<String>,
    /// Read the message from standard input instead
    #[arg(long, conflicts_with = "text")]
    stdin: bool,
    /// Send this file of up to 100 MiB, which must stay unchanged until it is accepted. The network keeps it for three days
    #[arg(long, value_name = "PATH", conflicts_with = "no_wait")]
    file: Option<PathBuf>,
    /// If this epoch's quota is used up, fail and queue nothing instead of waiting for the next epoch
    #[arg(long)]
    no_wait: bool,
    /// Which queued messages get the quota first. A low one leaves ten messages of each epoch to others
    #[arg(long, value_enum, conflicts_with_all = ["no_wait", "file"])]
    priority: Option<PriorityName>,
    /// Stop sending the message after this long
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, conflicts_with_all = ["no_wait", "file"])]
    lifetime: Option<Duration>,
    /// Stop the chat's queued messages that were sent with the same KEY
    #[arg(long, value_name = "KEY", conflicts_with_all = ["no_wait", "file"])]
    replace: Option<String>,
    /// Stop waiting after this long. With status 4 the message stays queued, and the next `send`, `listen` or `chat` retries it
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum PriorityName {
    Low,
    Normal,
    High,
}

#[derive(clap::Args)]
pub struct CancelArguments {
    /// The id that `send` or `history` has printed
    #[arg(value_parser = parse_id)]
    id: MessageUid,
}

pub fn parse_id(text: &str) -> Result<MessageUid, &'static str> {
    let bytes = data_encoding::HEXLOWER_PERMISSIVE.decode(text.trim().as_bytes()).unwrap_or_default();
    bytes.try_into().map(MessageUid).map_err(|_| "expected 32 hexadecimal digits")
}

pub fn cancel_message(CancelArguments { id }: CancelArguments, home: &Home, output: Output) -> Result<()> {
    if !home.open_client()?.cancel_message(id)? {
        bail!(MayBeDelivered::HasLeft(id));
    }
    Ok(output.print_result(format_args!("cancelled {id}"), json!({ "id": id.to_string() }))?)
}

impl SendArguments {
    /// Fails if `text` has the form of a long option, unless `--` precedes it.
    pub fn check_text(&self) -> Result<(), clap::Error> {
        let text = self.text.as_deref().unwrap_or_default();
        let is_option = text.strip_prefix("--").is_some_and(|name| {
            name.starts_with(|first: char| first.is_ascii_alphabetic()) && !name.contains(char::is_whitespace)
        });
        if is_option && !std::env::args_os().any(|argument| argument == "--") {
            let message =
                format!("nothing was sent: {text:?} is not an option; put `--` before it to send it as text\n");
            return Err(clap::Error::raw(clap::error::ErrorKind::UnknownArgument, message));
        }
        Ok(())
    }
}

pub async fn send_message(arguments: SendArguments, home: &Home, output: Output) -> Result<()> {
    let client = home.open_client()?;
    let payload =
        if arguments.stdin { read_standard_input()? } else { arguments.text.unwrap_or_default().into_bytes() };
    let start_time = Instant::now();
    find_chat(&client, &arguments.name).await?;
    let mut interruption = pin!(watch_signals()?);
    let get_remaining_time = || arguments.timeout.map(|timeout| timeout.saturating_sub(start_time.elapsed()));
    if arguments.no_wait && client.get_status()?.membership == Membership::Active {
        tokio::select! {
            result = refresh_quota(&client, get_remaining_time) => result.context(NOTHING_QUEUED)?,
            () = &mut interruption => return Err(anyhow!("interrupted").context(NOTHING_QUEUED)),
        }
    }
    let quota = client.get_quota()?;
    let priority = match arguments.priority {
        Some(PriorityName::Low) => Priority::Low,
        Some(PriorityName::Normal) | None => Priority::Normal,
        Some(PriorityName::High) => Priority::High,
    };
    let options =
        SendOptions { priority, lifetime: arguments.lifetime, replacement_key: arguments.replace.map(Into::into) };
    let id = match &arguments.file {
        Some(path) => send_file(&client, &arguments.name, path, payload)?,
        None if arguments.no_wait => client.try_send(&arguments.name, &payload),
        None => client.send_with(&arguments.name, &payload, &options),
    }
    .map_err(explain_membership)?;
    if quota.remaining == 0 && !arguments.no_wait {
        let seconds = quota.resets_in.as_secs_f64();
        print_notice(format_args!("No quota is left in epoch {}; waiting {seconds:.0} s for more", quota.epoch));
    }
    let spinner = start_spinner("Sending");
    let wait = async {
        let outcome = apply_timeout(
            get_remaining_time(),
            report_outages(&client, wait_for_outcome(&client, &arguments.name, id)),
        )
        .await;
        Ok(outcome.map_err(|_| TimedOut(arguments.timeout.unwrap_or_default()))??)
    };
    let state = tokio::select! {
        state = wait => state,
        never = super::channel::report_hold(&client, &arguments.name) => never,
        never = report_upload(&client, id, &spinner) => never,
        () = &mut interruption => Err(anyhow!("interrupted")),
    };
    drop(spinner);
    let state = state.map_err(|error| match error.downcast_ref() {
        Some(Error::UnknownMessage) => {
            anyhow!("its channel was left, or its contact removed").context(MayBeDelivered::Unconfirmed(id))
        }
        Some(Error::HomeReplaced) => error.context(MayBeDelivered::Unconfirmed(id)),
        _ => error.context(MayBeDelivered::Queued(id)),
    });
    check_upload(&client, id)?;
    let result = report_outcome(&client, id, state?, output);
    tokio::select! {
        () = flush_outbox(&client, Some(id), get_remaining_time()) => {}
        () = interruption => {}
    }
    result
}

/// Does what `--no-wait` must do before it judges the quota, because it may queue nothing that would start this work.
async fn refresh_quota(client: &Client, get_remaining_time: impl Fn() -> Option<Duration>) -> Result<()> {
    // A connection measures the network time. Without one, the last measurement decides.
    let connect = wait_for_network(client, Duration::ZERO, client.wait_until_connected());
    let is_connected = matches!(apply_timeout(get_remaining_time().map(|time| time / 2), connect).await, Ok(Ok(true)));
    if is_connected && client.has_other_devices()? {
        // Their texts of this epoch count too.
        let timeout = get_remaining_time().map_or(CATCH_UP_TIMEOUT, |time| CATCH_UP_TIMEOUT.min(time / 2));
        _ = tokio::time::timeout(timeout, client.wait_until_caught_up()).await;
    }
    if is_connected && client.get_quota()?.remaining == 0 {
        // Pending messages reserve the quota of every epoch until they have left.
        flush_outbox(client, None, get_remaining_time()).await;
    }
    Ok(())
}

pub fn report_outcome(client: &Client, id: MessageUid, state: SendState, output: Output) -> Result<()> {
    match if state == SendState::Unconfirmed { client.get_stop_reason(id)? } else { None } {
        Some(StopReason::ExpiredInFlight) => {
            return Err(anyhow!("its lifetime has ended").context(MayBeDelivered::HasLeft(id)));
        }
        Some(reason) => bail!("message {id} was stopped before it left this home: {}", reason.name()),
        None => {}
    }
    match state {
        SendState::Accepted { epoch } => {
            let json = json!({ "id": id.to_string(), "epoch": epoch.0 });
            Ok(output.print_result(format_args!("accepted {id} in epoch {epoch}"), json)?)
        }
        SendState::Rejected { code, detail } => bail!("message {id} was rejected ({}): {detail}", code.name()),
        SendState::Unconfirmed if client.get_status()?.membership == Membership::Active => {
            Err(anyhow!("its contact was blocked").context(MayBeDelivered::Unconfirmed(id)))
        }
        SendState::Unconfirmed => {
            let membership = describe_membership(client.get_status()?.membership);
            Err(anyhow!("the membership is {membership}").context(MayBeDelivered::Unconfirmed(id)))
        }
        SendState::Pending => bail!(MayBeDelivered::Queued(id)),
    }
}

/// Waits until the message `id` is settled, and says on standard error when an overload or the contact `name` holds it up.
async fn wait_for_outcome(client: &Client, name: &str, id: MessageUid) -> selkie_client::Result<SendState> {
    report_missing_acceptance(client, name).await?;
    if client.wait_until_answered(id).await? == SendState::Pending && client.get_upload(id).is_err() {
        print_notice("The network is overloaded; retrying");
    }
    client.wait_until_settled(id).await
}

fn read_standard_input() -> Result<Vec<u8>> {
    let mut payload = Vec::new();
    io::stdin().take(MAX_PAYLOAD_BYTES as u64 + 1).read_to_end(&mut payload)?;
    if payload.len() > MAX_PAYLOAD_BYTES {
        bail!("payload_too_large: standard input has more than {MAX_PAYLOAD_BYTES} bytes");
    }
    Ok(payload)
}
