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
    hedge_request(RETRY_PERIOD, || async { Ok(operation()) }).await
}

/// Repeats an attempt while its error is retryable. `connect` returns the attempt's request once it has a connection, and
/// runs once at a time, so that slow handshakes do not multiply. Another attempt starts whenever the newest request has run
/// for `hedge_delay`. Earlier requests continue, so a lost one delays nothing and a slow one can still succeed.
pub(super) async fn hedge_request<T, C: Future<Output = Result<R>>, R: Future<Output = Result<T>>>(
    hedge_delay: Duration,
    connect: impl Fn() -> C,
) -> Result<T> {
    let (mut connections, mut requests) = (FuturesUnordered::new(), FuturesUnordered::new());
    let (mut start_time, mut failure_count) = (Instant::now(), 0);
    let deadline = start_time + RETRY_PERIOD;
    loop {
        let error = tokio::select! {
            () = sleep_until(start_time), if connections.is_empty() && (start_time < deadline || requests.is_empty()) => {
                connections.push(connect());
                continue;
            }
            Some(result) = connections.next() => {
                start_time = Instant::now() + hedge_delay;
                let Err(error) = result.map(|request| requests.push(request)) else { continue };
                error
            }
            Some(result) = requests.next() => {
                let Err(error) = result else { return result };
                error
            }
        };
        if !error.is_retryable() || (Instant::now() >= deadline && requests.is_empty() && connections.is_empty()) {
            return Err(error);
        }
        tracing::debug!(%error, "retrying");
        start_time = start_time.min(Instant::now() + compute_backoff(failure_count, RETRY_DELAYS));
        failure_count += 1;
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
            std::future::ready(Ok(async move {
                tokio::time::sleep(Duration::from_secs(duration_s)).await;
                result.map(|()| index)
            }))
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
    async fn slow_connection_starts_no_further_attempt() {
        let connection_count = Cell::new(0);
        let connect = || async {
            connection_count.update(|count| count + 1);
            tokio::time::sleep(4 * HEDGE_DELAY).await;
            Ok(async { Ok(()) })
        };
        hedge_request(HEDGE_DELAY, connect).await.unwrap();
        assert_eq!(connection_count.get(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn attempts_end_after_the_retry_period_or_a_final_error() {
        assert!(matches!(run_script(|_| (10, TIMEOUT)).await, (Err(Error::Timeout(_)), 30..=40)));
        assert!(matches!(run_script(|_| (1, Err(Error::WrongNetwork))).await, (Err(Error::WrongNetwork), 1)));
    }
}
