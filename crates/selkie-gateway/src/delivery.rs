//! Sends the pushes that the wake-up queue releases, and reports how each has ended.

use std::sync::Arc;
use std::time::Duration;

use lru::LruCache;
use parking_lot::Mutex;
use selkie_protocol::push::{Push, PushKey, WakeList};
use selkie_protocol::{Hash, Rate, Timestamp, TokenBucket, wire};
use tokio::sync::mpsc;

use crate::gateway::{Gateway, read_clock};
use crate::services::{Outcome, name_recipient};
use crate::source_limits::create_cache;
use crate::wakes::{Delivery, Report};

/// The endpoints that one job reads.
const LOOKUP_BATCH_SIZE: usize = 128;
/// Failures that are logged.
const WARNING_RATE: Rate = Rate { per_second: 0.1, burst: 10.0 };
/// An endpoint counts as gone once its service has answered only 404 for this long.
const MISSING_ENDPOINT_TIMEOUT: Duration = Duration::from_secs(6 * 3600);

/// For each endpoint whose last outcome was [`Outcome::NotFound`], the time of the first in that series.
struct MissingEndpoints(LruCache<Hash, Timestamp>);

impl MissingEndpoints {
    /// Turns an [`Outcome::NotFound`] that has lasted for [`MISSING_ENDPOINT_TIMEOUT`] into [`Outcome::Gone`].
    fn review_outcome(&mut self, now: Timestamp, recipient: Hash, outcome: Outcome) -> Outcome {
        if outcome == Outcome::NotFound && now < *self.0.get_or_insert(recipient, || now) + MISSING_ENDPOINT_TIMEOUT {
            return outcome;
        }
        self.0.pop(&recipient);
        if outcome == Outcome::NotFound { Outcome::Gone } else { outcome }
    }
}

/// What the pushes in flight share.
struct Failures {
    warnings: TokenBucket,
    missing_endpoints: MissingEndpoints,
}

pub(crate) async fn deliver_pushes(gateway: Arc<Gateway>, mut receiver: mpsc::UnboundedReceiver<Delivery>) {
    let missing_endpoints = MissingEndpoints(create_cache());
    let failures = Arc::new(Mutex::new(Failures { warnings: TokenBucket::new(WARNING_RATE), missing_endpoints }));
    let mut buffer = Vec::new();
    while receiver.recv_many(&mut buffer, LOOKUP_BATCH_SIZE).await > 0 {
        let (deliveries, gateway, failures) = (std::mem::take(&mut buffer), gateway.clone(), failures.clone());
        let lookup = gateway.readers.run_job(|table| {
            let add_target = |delivery: Delivery| Ok((table.find_endpoint(delivery.device_index)?, delivery));
            deliveries.into_iter().map(add_target).collect::<anyhow::Result<Vec<_>>>()
        });
        tokio::spawn(async move {
            for (target, delivery) in lookup.await {
                match target {
                    Some(target) => {
                        drop(tokio::spawn(deliver_push(gateway.clone(), failures.clone(), target, delivery)))
                    }
                    None => gateway.wakes.report_delivery(delivery.device_index, Report::Finished),
                }
            }
        });
    }
}

async fn deliver_push(
    gateway: Arc<Gateway>,
    failures: Arc<Mutex<Failures>>,
    (key, endpoint): (PushKey, wire::PushEndpoint),
    Delivery { device_index, last_number, wakes }: Delivery,
) {
    let (time, metrics) = (read_clock(), &gateway.metrics);
    let list = WakeList { time, start_time: gateway.wakes.start_time, last_number, wakes };
    let sealed = key.seal_push(&Push::Wakes(list), &mut rand::rng());
    let (outcome, recipient) = (gateway.services.send_push(&endpoint, &sealed).await, name_recipient(&endpoint));
    let outcome = failures.lock().missing_endpoints.review_outcome(time, recipient, outcome);
    let (counter, report, cause) = match outcome {
        Outcome::Delivered => (&metrics.delivered_pushes, Report::Finished, None),
        Outcome::Deferred { cause, min_delay } => {
            (&metrics.retried_pushes, Report::Deferred { min_delay }, Some(cause))
        }
        Outcome::Refused { cause } => (&metrics.failed_pushes, Report::Finished, Some(cause)),
        Outcome::NotFound => {
            let cause = "the Web Push service has answered 404 Not Found".into();
            (&metrics.retried_pushes, Report::Deferred { min_delay: Duration::ZERO }, Some(cause))
        }
        Outcome::Gone => {
            gateway.writer.run_job(move |table| table.forget_endpoint(device_index, &endpoint, time)).await;
            (&metrics.gone_endpoints, Report::Finished, None)
        }
    };
    gateway.wakes.report_delivery(device_index, report);
    counter.inc();
    if let Some(cause) = cause.filter(|_| failures.lock().warnings.try_take(Duration::from_millis(time.0), 1.0)) {
        tracing::warn!(%cause, "a push has failed");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn endpoint_is_gone_only_after_hours_of_nothing_but_404() {
        let mut endpoints = MissingEndpoints(create_cache());
        let mut review = |hour: u64, outcome| endpoints.review_outcome(Timestamp(hour * 3_600_000), [1; 32], outcome);
        assert_eq!(review(0, Outcome::NotFound), Outcome::NotFound);
        assert_eq!(review(1, Outcome::Delivered), Outcome::Delivered);
        for (hour, expected) in [(7, Outcome::NotFound), (12, Outcome::NotFound), (13, Outcome::Gone)] {
            assert_eq!(review(hour, Outcome::NotFound), expected, "hour {hour}");
        }
    }
}
