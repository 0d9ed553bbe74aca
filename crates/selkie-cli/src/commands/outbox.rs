//! Sends the queued messages before a command exits, because no process may remain to do it.

use std::time::Duration;

use selkie_client::{Client, MessageUid, PushState};

use super::network_wait::wait_for_network;
use crate::output::print_notice;

/// It exceeds the time for the proofs of one epoch's quota.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(30);
/// The wait ends early if no message is settled for this long, as during a partition.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(10);
/// The wait for the silent messages that tell chats how to wake this home, or wake those that a text has missed.
const PUSH_TIMEOUT: Duration = Duration::from_secs(3);

/// Sends the pending messages, or those before `end_id`, as far as the quota, the network and `timeout` allow. Says on
/// standard error how many remain.
pub async fn flush_outbox(client: &Client, end_id: Option<MessageUid>, timeout: Option<Duration>) {
    flush_texts(client, end_id, timeout).await;
    if client.has_unsent_copies().unwrap_or_default() {
        print_notice("Your other devices get the latest direct messages with the next `send`, `listen` or `chat`");
    }
    if let upload_count @ 1.. = client.list_uploads().map_or(0, |uploads| uploads.len()) {
        print_notice(format_args!(
            "{upload_count} file(s) are not uploaded yet, and continue while `listen` or `chat` runs"
        ));
    }
    if client.has_unsent_wakes().unwrap_or_default() && client.get_status().is_ok_and(|status| status.is_connected) {
        let timeout = timeout.unwrap_or(PROGRESS_TIMEOUT).min(PROGRESS_TIMEOUT);
        _ = tokio::time::timeout(timeout, client.wait_until_flushed(end_id)).await;
    }
    let needs_flush = match client.get_push_status().map(|status| status.state) {
        Ok(PushState::Enabled) => true,
        // The test push may never come.
        Ok(PushState::Testing) => false,
        _ => client.get_status().is_ok_and(|status| status.is_connected),
    };
    if needs_flush {
        _ = tokio::time::timeout(timeout.unwrap_or(PUSH_TIMEOUT).min(PUSH_TIMEOUT), client.wait_until_push_flushed())
            .await;
    }
    if client.has_unsent_wakes().unwrap_or_default() {
        print_notice(
            "The latest message has not woken all devices yet. A `listen` or `chat` within four minutes does that",
        );
    }
}

async fn flush_texts(client: &Client, end_id: Option<MessageUid>, timeout: Option<Duration>) {
    let count_pending = || client.count_pending(end_id).unwrap_or_default();
    if count_pending() == 0 && !client.has_due_updates().unwrap_or_default() {
        return;
    }
    let flush = async {
        if let Ok(true) = wait_for_network(client, Duration::ZERO, client.wait_until_connected()).await {
            // A failure leaves the messages queued, which the notice below reports.
            let mut pending_count = count_pending();
            while tokio::time::timeout(PROGRESS_TIMEOUT, client.wait_until_flushed(end_id)).await.is_err()
                && std::mem::replace(&mut pending_count, count_pending()) > pending_count
            {}
        }
    };
    _ = tokio::time::timeout(timeout.map_or(FLUSH_TIMEOUT, |timeout| timeout.min(FLUSH_TIMEOUT)), flush).await;
    if let pending_count @ 1.. = count_pending() {
        print_notice(format_args!(
            "{pending_count} earlier message(s) are still queued, and leave with the next `send`, `listen` or `chat`"
        ));
    }
}
