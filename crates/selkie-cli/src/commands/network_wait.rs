//! How long a command waits for the network beyond what the user has asked for.

use std::time::Duration;

use selkie_client::{Client, Error};
use selkie_protocol::RelayInfo;
use selkie_transport::apply_dial_timeout;

use crate::timeout::TimedOut;

/// The wait if no relay can be dialed.
pub const MIN_NETWORK_WAIT: Duration = Duration::from_secs(3);
/// It covers a slow proof, the refill of a relay's admission quota, and the displacement of a stopped process.
const MAX_NETWORK_WAIT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns whether `work` succeeds within `timeout`, which is extended to [`MIN_NETWORK_WAIT`], and to
/// [`MAX_NETWORK_WAIT`] unless dialing fails. Fails with an error of `work` that is not retryable.
pub async fn wait_for_network(
    client: &Client,
    timeout: Duration,
    work: impl Future<Output = selkie_client::Result<()>>,
) -> selkie_client::Result<bool> {
    let wait_until_offline = async {
        tokio::time::sleep(timeout.max(MIN_NETWORK_WAIT)).await;
        let has_failed_dial = || matches!(client.get_dial_error(), Some(Error::Transport(_)));
        while !has_failed_dial() || client.get_status().is_ok_and(|status| status.is_connected) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        result = work => match result {
            Err(error) if !error.is_retryable() => Err(error),
            result => Ok(result.is_ok()),
        },
        _ = tokio::time::timeout(timeout.max(MAX_NETWORK_WAIT), wait_until_offline) => Ok(false),
    }
}

/// Awaits `query`, which dials `relay`, for at most `timeout` after the lookup of its address.
pub async fn apply_relay_timeout<T>(
    relay: &RelayInfo,
    timeout: Duration,
    query: impl Future<Output = T>,
) -> Result<T, TimedOut> {
    apply_dial_timeout(&relay.address, timeout, query).await.ok_or(TimedOut(timeout))
}
