//! Tells the user when a waiting command has no network.

use std::pin::pin;
use std::time::Duration;

use selkie_client::Client;

use crate::output::print_notice;

/// How long a command is without a relay before it says so.
const OFFLINE_NOTICE_DELAY: Duration = Duration::from_secs(10);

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
            print_notice(format_args!("No relay has accepted a connection; retrying{cause}"));
        }
    }
}
