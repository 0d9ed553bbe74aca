//! `selkie send`.

use std::io::{self, Read};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use selkie_client::{Client, Membership, MessageUid, SendState};
use selkie_protocol::MAX_PAYLOAD_BYTES;
use serde_json::json;

use super::member::explain_membership;
use crate::exit_code::MayBeDelivered;
use crate::home::Home;
use crate::output::{Output, start_spinner};
use crate::shutdown::watch_signals;
use crate::timeout::{apply_timeout, parse_seconds};

/// How long a command is without a relay before it says so.
const OFFLINE_NOTICE_DELAY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct SendArguments {
    /// The channel
    name: String,
    /// The message, up to 65,536 bytes
    #[arg(allow_hyphen_values = true, required_unless_present = "stdin")]
    text: Option<String>,
    /// Read the message from standard input instead
    #[arg(long, conflicts_with = "text")]
    stdin: bool,
    /// If this epoch's quota is used up, fail and queue nothing instead of waiting for the next epoch
    #[arg(long)]
    no_wait: bool,
    /// Stop waiting after this long. The message stays queued, and the next `send` or `listen` retries it
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
}

pub async fn send_message(arguments: SendArguments, home: &Home, output: Output) -> Result<()> {
    let client = home.open_client()?;
    let payload = arguments.text.map_or_else(read_standard_input, |text| Ok(text.into_bytes()))?;
    let (needs_takeover, quota) = (client.needs_takeover()?, client.get_quota()?);
    if needs_takeover && arguments.no_wait && client.get_status()?.membership == Membership::Active {
        // Nothing will be queued, so nothing else would start the takeover.
        client.get_invite(&arguments.name)?;
        apply_timeout(arguments.timeout, client.take_over()).await.context("nothing was queued")??;
    }
    let interruption = watch_signals()?;
    let enqueue = if arguments.no_wait { Client::try_send } else { Client::send };
    let id = enqueue(&client, &arguments.name, &payload).map_err(explain_membership)?;
    if quota.awaits_takeover {
        eprintln!(
            "This home was copied or imported, or a write to it has failed; taking over from any other, which can take 80 s"
        );
    } else if quota.remaining == 0 && !arguments.no_wait {
        eprintln!("No quota is left in epoch {}; waiting {:.0} s for more", quota.epoch, quota.resets_in.as_secs_f64());
    }
    let spinner = start_spinner("Sending");
    let wait =
        async { Ok(apply_timeout(arguments.timeout, report_outages(&client, wait_for_outcome(&client, id))).await??) };
    let state = tokio::select! {
        state = wait => state,
        () = interruption => Err(anyhow!("interrupted")),
    };
    drop(spinner);
    match state.context(MayBeDelivered::Queued(id))? {
        SendState::Accepted { epoch } => {
            let json = json!({ "id": id.to_string(), "epoch": epoch.0 });
            Ok(output.print_result(format_args!("accepted {id} in epoch {epoch}"), json)?)
        }
        SendState::Rejected { code, detail } => bail!("message {id} was rejected ({}): {detail}", code.name()),
        SendState::Unconfirmed => bail!(MayBeDelivered::Unconfirmed(id)),
        SendState::Pending => bail!(MayBeDelivered::Queued(id)),
    }
}

/// Waits until the message `id` is settled, and says on standard error when an overload has deferred it.
async fn wait_for_outcome(client: &Client, id: MessageUid) -> selkie_client::Result<SendState> {
    if client.wait_until_answered(id).await? == SendState::Pending {
        eprintln!("The network is overloaded; retrying");
    }
    client.wait_until_settled(id).await
}

/// Awaits `work`, and says on standard error when the client has lost the network.
pub async fn report_outages<T>(client: &Client, work: impl Future<Output = T>) -> T {
    let (mut work, mut was_connected) = (pin!(work), true);
    loop {
        if let Ok(result) = tokio::time::timeout(OFFLINE_NOTICE_DELAY, &mut work).await {
            return result;
        }
        let is_connected = client.get_status().is_ok_and(|status| status.is_connected);
        if std::mem::replace(&mut was_connected, is_connected) && !is_connected {
            let cause = client.get_dial_error().map(|error| format!(" ({error})")).unwrap_or_default();
            eprintln!("No relay has accepted a connection; retrying{cause}");
        }
    }
}

fn read_standard_input() -> Result<Vec<u8>> {
    let mut payload = Vec::new();
    io::stdin().take(MAX_PAYLOAD_BYTES as u64 + 1).read_to_end(&mut payload)?;
    if payload.len() > MAX_PAYLOAD_BYTES {
        bail!("payload_too_large: standard input has more than {MAX_PAYLOAD_BYTES} bytes");
    }
    Ok(payload)
}
