//! Runs one operation for all callers that ask for it at the same time.

use std::collections::HashMap;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;
use selkie_protocol::Hash;

/// The operations in progress, by key. An operation is cancelled when its last caller is.
pub struct SingleFlight<T>(Mutex<HashMap<Hash, WeakShared<BoxFuture<'static, T>>>>);

impl<T: Clone> SingleFlight<T> {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    /// Returns the result of the operation in progress under `key`, or else that of `operation`.
    pub async fn run_or_join(&self, key: Hash, operation: impl Future<Output = T> + Send + 'static) -> T {
        let flight = {
            let mut flights = self.0.lock();
            flights.get(&key).and_then(WeakShared::upgrade).filter(|flight| flight.peek().is_none()).unwrap_or_else(
                || {
                    // Ended operations are removed whenever the table would otherwise grow.
                    if flights.len() == flights.capacity() {
                        flights.retain(|_, flight| flight.upgrade().is_some());
                    }
                    let flight = operation.boxed().shared();
                    flights.insert(key, flight.downgrade().expect("the operation has not been polled"));
                    flight
                },
            )
        };
        flight.await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::{sleep, timeout};

    use super::*;

    async fn return_after_one_second(value: u32) -> u32 {
        sleep(Duration::from_secs(1)).await;
        value
    }

    #[tokio::test(start_paused = true)]
    async fn operation_outlives_its_first_caller_and_serves_only_its_key() {
        let flights = SingleFlight::new();
        let run = |key, value| flights.run_or_join([key; 32], return_after_one_second(value));
        let (first, second, other) = tokio::join!(timeout(Duration::from_millis(10), run(0, 1)), run(0, 2), run(1, 3));
        assert_eq!((first.ok(), second, other), (None, 1, 3));
        assert_eq!(run(0, 4).await, 4);
    }

    #[tokio::test(start_paused = true)]
    async fn ended_operations_take_no_memory() {
        let flights = SingleFlight::new();
        for key in 0..=u8::MAX {
            flights.run_or_join([key; 32], return_after_one_second(0)).await;
        }
        assert!(flights.0.lock().len() < 8);
    }
}
