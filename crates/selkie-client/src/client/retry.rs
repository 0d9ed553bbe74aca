//! Retries for idempotent requests to the issuer.

use std::ops::Range;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::Result;
use crate::timing::compute_backoff;

/// No attempt starts after a failure that comes this long after the first attempt.
const RETRY_PERIOD: Duration = Duration::from_secs(30);
const RETRY_DELAYS: Range<Duration> = Duration::from_millis(50)..Duration::from_secs(1);

/// Repeats `operation` while its error is retryable.
pub(super) async fn retry_request<T, F: Future<Output = Result<T>>>(operation: impl Fn() -> F) -> Result<T> {
    let (deadline, mut failure_count) = (Instant::now() + RETRY_PERIOD, 0);
    loop {
        match operation().await {
            Err(error) if error.is_retryable() && Instant::now() < deadline => tracing::debug!(%error, "retrying"),
            result => return result,
        }
        sleep(compute_backoff(failure_count, RETRY_DELAYS)).await;
        failure_count += 1;
    }
}
