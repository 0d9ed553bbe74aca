//! The `--timeout SECONDS` option.

use std::time::Duration;

use anyhow::Context;

/// The time that a command was given has passed.
#[derive(Debug, thiserror::Error)]
#[error("timed out after {} s", .0.as_secs_f64())]
pub struct TimedOut(pub Duration);

/// Parses a number of seconds, which may have a fraction.
pub fn parse_seconds(text: &str) -> anyhow::Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse().ok().context("expected a number of seconds, such as 90 or 0.5")?)?)
}

/// Awaits `future`, for at most `timeout` if there is one.
pub async fn apply_timeout<T>(timeout: Option<Duration>, future: impl Future<Output = T>) -> Result<T, TimedOut> {
    match timeout {
        Some(timeout) => tokio::time::timeout(timeout, future).await.map_err(|_| TimedOut(timeout)),
        None => Ok(future.await),
    }
}
