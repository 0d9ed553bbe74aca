//! Retries and hedging for idempotent requests to the registry and the issuer.

use std::ops::Range;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep_until};

use crate::Result;
use crate::timing::compute_backoff;

/// No attempt starts after a failure that comes this long after the first attempt.
const RETRY_PERIOD: Duration = Duration::from_secs(30);
const RETRY_DELAYS: Range<Duration> = Duration::from_millis(50)..Duration::from_secs(1);

/// Repeats `operation` while its error is retryable, one attempt at a time.
pub(super) async fn retry_request<T, F: Future<Output = Result<T>>>(operation: impl Fn() -> F) -> Result<T> {
    hedge_request(RETRY_PERIOD, operation).await
}

/// Repeats `operation` while its error is retryable, and starts another attempt whenever the newest has run for
/// `hedge_delay`. Earlier attempts continue, so a lost one delays nothing and a slow one can still succeed.
pub(super) async fn hedge_request<T, F: Future<Output = Result<T>>>(
    hedge_delay: Duration,
    operation: impl Fn() -> F,
) -> Result<T> {
    let mut attempts = FuturesUnordered::new();
    let (mut start_time, mut failure_count) = (Instant::now(), 0);
    let deadline = start_time + RETRY_PERIOD;
    loop {
        tokio::select! {
            () = sleep_until(start_time), if start_time < deadline || attempts.is_empty() => {
                attempts.push(operation());
                start_time = Instant::now() + hedge_delay;
            }
            Some(result) = attempts.next() => match result {
                Err(error) if error.is_retryable() && (Instant::now() < deadline || !attempts.is_empty()) => {
                    tracing::debug!(%error, "retrying");
                    start_time = start_time.min(Instant::now() + compute_backoff(failure_count, RETRY_DELAYS));
                    failure_count += 1;
                }
                result => return result,
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::Error;

    const HEDGE_DELAY: Duration = Duration::from_secs(2);
    const TIMEOUT: Result<()> = Err(Error::Timeout(Duration::ZERO));

    /// Runs attempts whose duration in seconds and result `script` gives by index. Returns the index of the one that
    /// succeeded, and the elapsed seconds of the paused clock.
    async fn run_script(script: impl Fn(u32) -> (u64, Result<()>)) -> (Result<u32>, u64) {
        let (start_time, attempt_count) = (Instant::now(), Cell::new(0));
        let result = hedge_request(HEDGE_DELAY, || {
            let index = attempt_count.replace(attempt_count.get() + 1);
            let (duration_s, result) = script(index);
            async move {
                tokio::time::sleep(Duration::from_secs(duration_s)).await;
                result.map(|()| index)
            }
        });
        (result.await, start_time.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn lost_attempt_costs_one_hedge_delay_however_late_it_comes() {
        let outcome = run_script(|index| match index {
            ..20 => (0, TIMEOUT),
            20 => (10, TIMEOUT),
            _ => (0, Ok(())),
        });
        // The 20 retry delays add up to 16.55 s.
        assert!(matches!(outcome.await, (Ok(21), 18)));
    }

    #[tokio::test(start_paused = true)]
    async fn slow_attempt_is_not_abandoned() {
        assert!(matches!(run_script(|_| (5, Ok(()))).await, (Ok(0), 5)));
    }

    #[tokio::test(start_paused = true)]
    async fn attempts_end_after_the_retry_period_or_a_final_error() {
        assert!(matches!(run_script(|_| (10, TIMEOUT)).await, (Err(Error::Timeout(_)), 30..=40)));
        assert!(matches!(run_script(|_| (1, Err(Error::WrongNetwork))).await, (Err(Error::WrongNetwork), 1)));
    }
}
