//! Gets a connection from a flooded relay, which closes most new ones before their handshake.
//!
//! Such a relay cannot tell a phone from a bot behind the same address, and draws lots among their connections. The
//! phone improves its odds in the only way that it has, with more dials.

use std::io::ErrorKind;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use selkie_transport::TransportError;
use tokio::time::sleep;

/// How a phone dials a relay again that has shed its connection.
#[derive(Clone, Copy)]
pub(crate) struct RedialPolicy {
    max_count: u32,
    interval: Duration,
}

impl RedialPolicy {
    /// For a phone that has just come online. If one dial in ten wins, 99.4% of these series do.
    pub(crate) const ARRIVAL: Self = Self { max_count: 48, interval: Duration::from_millis(20) };
    /// For replacing a proxy. All phones of a relay may do that at once, and then more dials help nobody.
    pub(crate) const REPLACEMENT: Self = Self { max_count: 4, interval: Duration::from_millis(200) };
    /// After a restart of all relays, when the phone competes only with other phones.
    pub(crate) const NONE: Self = Self { max_count: 0, interval: Duration::ZERO };

    /// Returns the first result of `dial` that is not a shed connection, or else the last. Redials overlap, because a
    /// relay sheds a connection only after it has waited for a while.
    pub(crate) async fn connect<T, F>(self, dial: impl Fn() -> F) -> Result<T, TransportError>
    where
        F: Future<Output = Result<T, TransportError>>,
    {
        let mut result = dial().await;
        if !is_shed(&result) {
            return result;
        }
        let dial = &dial;
        let redial = |index| async move {
            sleep(self.interval * index).await;
            Box::pin(dial()).await
        };
        let mut redials: FuturesUnordered<_> = (0..self.max_count).map(redial).collect();
        while is_shed(&result)
            && let Some(next_result) = redials.next().await
        {
            result = next_result;
        }
        result
    }
}

/// Whether the relay accepted the connection and then closed it. One that is down refuses it instead.
fn is_shed<T>(result: &Result<T, TransportError>) -> bool {
    let Err(TransportError::Io(error)) = result else { return false };
    matches!(error.kind(), ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset | ErrorKind::BrokenPipe)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::time::Instant;

    use super::*;

    /// Each dial takes 190 ms, and fails with what `get_error` returns for its index. Returns whether one succeeded,
    /// the number of dials, and the elapsed milliseconds of the paused clock.
    async fn run_dials(policy: RedialPolicy, get_error: impl Fn(u32) -> Option<ErrorKind>) -> (bool, u32, u128) {
        let (start_time, dial_count) = (Instant::now(), Cell::new(0));
        let result = policy.connect(|| async {
            let error = get_error(dial_count.replace(dial_count.get() + 1));
            sleep(Duration::from_millis(190)).await;
            error.map_or(Ok(()), |kind| Err(TransportError::Io(kind.into())))
        });
        (result.await.is_ok(), dial_count.get(), start_time.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn relay_that_answers_or_refuses_is_dialed_once() {
        assert_eq!(run_dials(RedialPolicy::ARRIVAL, |_| None).await, (true, 1, 190));
        assert_eq!(run_dials(RedialPolicy::ARRIVAL, |_| Some(ErrorKind::ConnectionRefused)).await, (false, 1, 190));
    }

    #[tokio::test(start_paused = true)]
    async fn redials_overlap_and_stop_at_the_first_success() {
        let outcome = run_dials(RedialPolicy::ARRIVAL, |index| (index != 11).then_some(ErrorKind::ConnectionReset));
        assert_eq!(outcome.await, (true, 21, 190 + 10 * 20 + 190));
    }

    #[tokio::test(start_paused = true)]
    async fn redials_end_at_the_maximum_count() {
        for (policy, expected_count) in [(RedialPolicy::ARRIVAL, 49), (RedialPolicy::REPLACEMENT, 5)] {
            let (is_connected, dial_count, _) = run_dials(policy, |_| Some(ErrorKind::UnexpectedEof)).await;
            assert_eq!((is_connected, dial_count), (false, expected_count));
        }
    }
}
