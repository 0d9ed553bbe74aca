//! Shares a budget among unauthenticated connections.

use std::time::Duration;

use parking_lot::Mutex;
use selkie_protocol::{Rate, TokenBucket};
use tokio::{sync::Notify, time::Instant};

use super::score_queue::ScoreQueue;

/// Hands out turns while its budget is not exceeded. Waiting items are served, and evicted, by their source's score.
pub(super) struct Gate<T> {
    queue: Mutex<ScoreQueue<T>>,
    budget: Mutex<TokenBucket>,
    changed: Notify,
    started_at: Instant,
}

impl<T> Gate<T> {
    pub(super) fn new(rate: Rate, capacity: usize) -> Self {
        Self {
            queue: Mutex::new(ScoreQueue::new(capacity)),
            budget: Mutex::new(TokenBucket::new(rate)),
            changed: Notify::new(),
            started_at: Instant::now(),
        }
    }

    /// Adds `item`, and returns the item that it evicts from a full queue.
    pub(super) fn enqueue(&self, score: u32, item: T) -> Option<T> {
        let evicted = self.queue.lock().push(score, item);
        self.changed.notify_one();
        evicted
    }

    /// Waits for the next item whose turn it is, and charges `cost` for it. One task at a time calls this.
    pub(super) async fn wait_for_turn(&self, cost: f64) -> T {
        loop {
            if let Some(refill_delay) = self.get_refill_delay() {
                // The delay is recalculated in steps, because refunds shorten it.
                tokio::time::sleep(refill_delay.min(Duration::from_millis(5))).await;
                continue;
            }
            let item = self.queue.lock().pop(&mut rand::rng());
            match item {
                Some(item) => {
                    self.charge(cost);
                    return item;
                }
                None => self.changed.notified().await,
            }
        }
    }

    /// Charges for work that a turn caused later. A negative `cost` is a refund.
    pub(super) fn charge(&self, cost: f64) {
        self.budget.lock().charge(self.started_at.elapsed(), cost);
    }

    pub(super) fn get_refill_delay(&self) -> Option<Duration> {
        self.budget.lock().get_refill_delay(self.started_at.elapsed())
    }
}
