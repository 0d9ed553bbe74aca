//! `selkie listen`.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use data_encoding::BASE64;
use selkie_client::{ActivityMode, Attachment, CatchUpResult, Client, Error, ExpiredPeriod, Message, MessageUid};
use selkie_protocol::Epoch;
use serde_json::json;
use tokio::task::JoinSet;

use super::attachment::{describe_attachment, report_failed_uploads};
use super::contact::find_chat;
use super::listen_queue::{ListenQueue, Printable};
use super::network_wait::{MIN_NETWORK_WAIT, wait_for_network};
use super::outages::report_outages;
use super::outbox::flush_outbox;
use crate::home::Home;
use crate::output::{Output, escape_controls, format_time, print_notice};
use crate::timeout::{TimedOut, parse_seconds};

/// How long `listen` lets older epochs arrive before it prints, so that the backlog is in epoch order.
const CATCH_UP_DELAY: Duration = Duration::from_secs(2);
/// How long each line may take once the timeout has passed. After that, its message stays unread.
const LAST_WRITE_TIMEOUT: Duration = Duration::from_secs(5);
const NOT_CURRENT: &str = "the network may hold messages that have not arrived";

#[derive(clap::Args)]
pub struct Arguments {
    /// The channel or contact
    name: String,
    /// Exit after this many messages
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// Exit after this long, or after up to 15 s of catching up (twice if the connection is lost) and 30 s of sending queued messages; with status 4 if --count was not reached or the output is blocked, and else with 5 if the network has not answered
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
    /// Save received files here, replacing none. Each is printed once it is saved, so later texts can pass it
    #[arg(long, value_name = "DIR")]
    download_dir: Option<PathBuf>,
    /// Keep the radio quiet: probe the relays only every five minutes, which can delay a message as long if they fall silent
    #[arg(long)]
    background: bool,
}

pub async fn print_messages(arguments: Arguments, home: &Home, output: Output) -> Result<()> {
    let client = home.open_client()?;
    find_chat(&client, &arguments.name).await?;
    if arguments.background {
        client.set_activity_mode(ActivityMode::Background);
    }
    let result = print_until_done(&client, arguments, output).await;
    flush_outbox(&client, None, None).await;
    result
}

async fn print_until_done(client: &Client, arguments: Arguments, output: Output) -> Result<()> {
    let mut queue = ListenQueue::new(client, &arguments.name, arguments.download_dir.clone(), arguments.count);
    print_queue(client, &mut queue, &arguments, output).await?;
    ensure!(queue.lost_count == 0, "{} file(s) were not saved: {}", queue.lost_count, Error::AttachmentLost);
    Ok(())
}

async fn print_queue(
    client: &Client,
    queue: &mut ListenQueue<'_>,
    arguments: &Arguments,
    output: Output,
) -> Result<()> {
    let &Arguments { ref name, count, timeout, .. } = arguments;
    let (mut printed_count, mut write) = (0, JoinSet::new());
    // A full pipe must not block this thread, which does the network work of the whole home.
    let start_write = |write: &mut JoinSet<Result<()>>, Printable { claimed, download }| {
        let client = client.clone();
        write.spawn_blocking(move || {
            let download = download.as_ref().map(|result| result.as_deref().map_err(String::as_str));
            let (text, json) = describe_message(claimed.message(), download);
            output.print_result(text, json)?;
            // Marked only once printed, so that a closed pipe or a kill loses no message.
            Ok(client.mark_read(claimed.message())?)
        });
    };
    let print_all = async {
        // Messages that are already received are printed whatever the outcome.
        _ = tokio::time::timeout(CATCH_UP_DELAY, client.wait_until_caught_up()).await;
        while count.is_none_or(|count| printed_count < count) {
            start_write(&mut write, queue.wait_for_message().await?);
            write.join_next().await.expect("the set has a task")??;
            printed_count += 1;
        }
        Ok(())
    };
    let watch_expiry = async {
        let (mut changes, mut lost_periods) = (client.watch_changes(), Vec::new());
        let mut uploads = client.list_uploads()?;
        loop {
            report_failed_uploads(client, &mut uploads);
            report_expired(client, name)?;
            report_lost(client, name, &mut lost_periods)?;
            changes.changed().await?;
        }
    };
    let (timeout, catch_up_result) = tokio::select! {
        biased;
        result = watch_expiry => return result,
        result = report_outages(client, print_all) => return result,
        outcome = wait_for_timeout(client, timeout) => outcome,
    };
    // The end of the catch-up can add a period.
    report_expired(client, name)?;
    let status = client.get_status()?;
    // What has arrived in time is still printed. The count keeps later arrivals from prolonging this.
    for remaining_count in (0..=status.unread_count).rev() {
        let last_write = tokio::time::timeout(LAST_WRITE_TIMEOUT, write.join_next()).await;
        if let Some(result) = last_write.map_err(|_| TimedOut(timeout)).context("standard output is blocked")? {
            result??;
            printed_count += 1;
        }
        let Some(printable) = (remaining_count > 0).then(|| queue.poll_message()).transpose()?.flatten() else { break };
        start_write(&mut write, printable);
    }
    if count == Some(printed_count) {
        return Ok(());
    }
    let is_current = catch_up_result?;
    if let download_count @ 1.. = queue.count_downloads() {
        return Err(TimedOut(timeout)).context(format!("{download_count} file(s) are not saved yet, and stay unread"));
    }
    match count {
        None if is_current => Ok(()),
        None => Err(Error::Timeout(timeout.max(MIN_NETWORK_WAIT))).context(NOT_CURRENT),
        Some(count) => {
            let cause = if is_current { String::new() } else { format!(", and {NOT_CURRENT}") };
            Err(TimedOut(timeout)).context(format!("received {printed_count} of {count} messages{cause}"))
        }
    }
}

/// Waits for `timeout`, or for ever without one. Returns it, and whether the client has caught up and is still connected.
async fn wait_for_timeout(client: &Client, timeout: Option<Duration>) -> (Duration, selkie_client::Result<bool>) {
    let Some(timeout) = timeout else { return std::future::pending().await };
    let catch_up = wait_for_network(client, timeout, run_catch_up(client));
    let (result, ()) = tokio::join!(catch_up, tokio::time::sleep(timeout));
    if !matches!(result, Ok(true)) || client.get_status().is_ok_and(|status| status.is_connected) {
        return (timeout, result);
    }
    // The exit of the process that held the connections, or Ctrl-Z, disconnects the client on a healthy network too.
    (timeout, wait_for_network(client, Duration::ZERO, run_catch_up(client)).await)
}

/// Waits until the client has caught up, and reports any result but `Confirmed` on standard error.
async fn run_catch_up(client: &Client) -> selkie_client::Result<()> {
    let notice = match client.wait_until_caught_up().await? {
        CatchUpResult::Confirmed => return Ok(()),
        CatchUpResult::Unconfirmed => "Too few stores have answered to rule out that one of them hides a message",
        CatchUpResult::Incomplete => "Messages may be missing: a channel of this home has a lost or expired period",
        CatchUpResult::Unknown => {
            "It is unknown whether messages are missing: a channel of this home has an unknown period"
        }
    };
    print_notice(format_args!("{notice}"));
    Ok(())
}

/// Names each period of `channel` that has expired unread, once, on standard error.
fn report_expired(client: &Client, channel: &str) -> Result<()> {
    // A dismissal covers the earlier periods of both lists, and the unknown ones come first.
    let expired_periods = client.list_expired(Some(channel))?;
    for period in client.list_unknown(Some(channel))? {
        print_notice(format_args!(
            "It is unknown whether messages sent {} are missing: that time has expired and may precede the channel, \
             or the registry was restored in it",
            describe_period(&period)
        ));
        client.dismiss_expired(&period)?;
    }
    for period in expired_periods {
        print_notice(format_args!(
            "Any messages sent {} expired before this home could read them",
            describe_period(&period)
        ));
        client.dismiss_expired(&period)?;
    }
    Ok(())
}

/// Names the lost periods of `channel` that are not within `reported_periods`, and adds them there.
fn report_lost(client: &Client, channel: &str, reported_periods: &mut Vec<Range<Epoch>>) -> Result<()> {
    for period in client.list_lost(Some(channel))? {
        let Range { start, end } = period.epochs;
        if !reported_periods.iter().any(|reported| reported.start <= start && end <= reported.end) {
            let period = describe_period(&period);
            print_notice(format_args!(
                "Messages sent {period} may be lost: too many of their relays have left or failed"
            ));
            reported_periods.push(start..end);
        }
    }
    Ok(())
}

fn describe_period(period: &ExpiredPeriod) -> String {
    let [start, end] = [period.epochs.start, period.epochs.end].map(|epoch| format_time(epoch.start_time()));
    format!("from {start} to {end}")
}

/// Returns a message as a line of text and as JSON. `download` is the path of its file, or why that is lost.
pub fn describe_message(message: &Message, download: Option<Result<&Path, &str>>) -> (String, serde_json::Value) {
    let (text, mut json) = describe_payload(message.id, &message.payload, download);
    (json["epoch"], json["sort_key"]) = (message.epoch.0.into(), message.sort_key.to_string().into());
    json["is_backdated"] = message.is_backdated.into();
    (text, json)
}

/// Like [`describe_message`], for the id and the payload alone.
pub fn describe_payload(
    id: MessageUid,
    payload: &[u8],
    download: Option<Result<&Path, &str>>,
) -> (String, serde_json::Value) {
    if let Some(attachment) = Attachment::from_payload(payload) {
        let (text, json) = describe_attachment(id, &attachment, download);
        return (escape_controls(&text), json);
    }
    let text = String::from_utf8_lossy(payload);
    let mut json = json!({ "id": id.to_string(), "text": text });
    if text.as_bytes() != payload {
        json["base64"] = BASE64.encode(payload).into();
    }
    (escape_controls(&text), json)
}

#[cfg(test)]
mod tests {
    use selkie_client::Identity;

    use super::*;
    use crate::commands::test_home::{create_client, insert_messages};

    #[tokio::test(start_paused = true)]
    async fn earlier_epoch_that_arrives_within_two_seconds_is_printed_first() {
        for timeout in [Some(Duration::ZERO), Some(Duration::from_secs(2)), None] {
            let home = tempfile::tempdir().unwrap();
            let client = create_client(home.path());
            // The member gets no connection, so its catch-up does not end.
            client.adopt_identity(Identity::generate(&mut rand::rng()), 0).unwrap();
            insert_messages(home.path(), 2, ["later".into()]);
            let insert_earlier = async {
                tokio::time::sleep(Duration::from_millis(1900)).await;
                insert_messages(home.path(), 1, ["earlier".into()]);
            };
            let arguments =
                Arguments { name: "chat".into(), count: Some(1), timeout, download_dir: None, background: false };
            tokio::join!(print_until_done(&client, arguments, Output { is_json: false }), insert_earlier).0.unwrap();
            let unread = client.claim_message(None).await.unwrap();
            assert_eq!(String::from_utf8_lossy(&unread.message().payload), "later", "timeout = {timeout:?}");
        }
    }

    #[tokio::test]
    async fn final_error_is_returned_if_the_timeout_passes_while_messages_are_printed() {
        let home = tempfile::tempdir().unwrap();
        // Without a member, the catch-up fails at once.
        let client = create_client(home.path());
        // The timeout can pass before or after a message is marked as read.
        for run_index in 0..10 {
            insert_messages(home.path(), 1, (0..10).map(|index| format!("{run_index}.{index}")));
            let arguments = Arguments {
                name: "chat".into(),
                count: None,
                timeout: Some(Duration::ZERO),
                download_dir: None,
                background: false,
            };
            let error = print_until_done(&client, arguments, Output { is_json: false }).await.unwrap_err();
            assert!(matches!(error.downcast_ref(), Some(Error::Membership(_))), "{error:#}");
            assert_eq!(client.get_status().unwrap().unread_count, 0);
        }
    }
}
