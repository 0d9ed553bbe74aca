//! Gets a connection from a flooded relay, which closes most new ones before their handshake.
//!
//! Such a relay cannot tell a phone from a bot behind the same address, and draws lots among their connections. The
//! phone improves its odds in the only way that it has, with more dials. A firewall that resets handshakes looks the same, so
//! those dials have a budget, which only a completed handshake refills.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use selkie_transport::TransportError;
use tokio::time::sleep;

use crate::store::CacheKey;
use crate::{Result, Store};

/// Redials between two completed handshakes. If one dial in a hundred wins, 98% of these budgets do.
const MAX_REDIAL_COUNT: u32 = 400;

/// Counts the redials since the last completed handshake. Clones share the count.
#[derive(Clone, Default)]
pub(crate) struct RedialBudget(Arc<AtomicU32>);

impl RedialBudget {
    fn is_spent(&self) -> bool {
        self.0.load(Ordering::Relaxed) == MAX_REDIAL_COUNT
    }

    fn try_take(&self) -> bool {
        let increment = |count| (count < MAX_REDIAL_COUNT).then_some(count + 1);
        self.0.fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment).is_ok()
    }

    /// Keeps a spent budget in `store`, because each background task of an app can be a new process.
    pub(crate) fn synchronize(&self, store: &Store) -> Result<()> {
        if store.load_cached::<bool>(CacheKey::IsRedialBudgetSpent)?.is_some() {
            self.0.store(MAX_REDIAL_COUNT, Ordering::Relaxed);
        } else if self.is_spent() {
            store.save_cached(CacheKey::IsRedialBudgetSpent, &true)?;
        }
        Ok(())
    }

    pub(crate) fn refill(&self, store: &Store) -> Result<()> {
        let was_spent = self.0.swap(0, Ordering::Relaxed) == MAX_REDIAL_COUNT;
        if was_spent { store.remove_cached(CacheKey::IsRedialBudgetSpent) } else { Ok(()) }
    }
}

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
    pub(crate) async fn connect<T, F>(self, budget: &RedialBudget, dial: impl Fn() -> F) -> Result<T, TransportError>
    where
        F: Future<Output = Result<T, TransportError>>,
    {
        let mut result = dial().await;
        if !is_shed(&result) || budget.is_spent() {
            return result;
        }
        let dial = &dial;
        let redial = |index| async move {
            sleep(self.interval * index).await;
            if budget.try_take() { Some(Box::pin(dial()).await) } else { None }
        };
        let mut redials: FuturesUnordered<_> = (0..self.max_count).map(redial).collect();
        while is_shed(&result)
            && let Some(next_result) = redials.next().await
        {
            result = next_result.unwrap_or(result);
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
        let budget = RedialBudget::default();
        let result = policy.connect(&budget, || async {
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
