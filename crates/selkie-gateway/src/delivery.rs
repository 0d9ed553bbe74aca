//! Sends the pushes that the wake-up queue releases, and reports how each has ended.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use selkie_protocol::push::{Push, PushKey, WakeList};
use selkie_protocol::{Rate, TokenBucket, wire};
use tokio::sync::mpsc;

use crate::gateway::{Gateway, read_clock};
use crate::services::Outcome;
use crate::wakes::{Delivery, Report};

/// The endpoints that one job reads.
const LOOKUP_BATCH_SIZE: usize = 128;
/// Failures that are logged.
const WARNING_RATE: Rate = Rate { per_second: 0.1, burst: 10.0 };

pub(crate) async fn deliver_pushes(gateway: Arc<Gateway>, mut receiver: mpsc::UnboundedReceiver<Delivery>) {
    let (mut buffer, warnings) = (Vec::new(), Arc::new(Mutex::new(TokenBucket::new(WARNING_RATE))));
    while receiver.recv_many(&mut buffer, LOOKUP_BATCH_SIZE).await > 0 {
        let (deliveries, gateway, warnings) = (std::mem::take(&mut buffer), gateway.clone(), warnings.clone());
        let lookup = gateway.readers.run_job(|table| {
            let add_target = |delivery: Delivery| Ok((table.find_endpoint(delivery.device_index)?, delivery));
            deliveries.into_iter().map(add_target).collect::<anyhow::Result<Vec<_>>>()
        });
        tokio::spawn(async move {
            for (target, delivery) in lookup.await {
                match target {
                    Some(target) => {
                        drop(tokio::spawn(deliver_push(gateway.clone(), warnings.clone(), target, delivery)))
                    }
                    None => gateway.wakes.report_delivery(delivery.device_index, Report::Finished),
                }
            }
        });
    }
}

async fn deliver_push(
    gateway: Arc<Gateway>,
    warnings: Arc<Mutex<TokenBucket>>,
    (key, endpoint): (PushKey, wire::PushEndpoint),
    Delivery { device_index, last_number, wakes }: Delivery,
) {
    let (time, metrics) = (read_clock(), &gateway.metrics);
    let list = WakeList { time, start_time: gateway.wakes.start_time, last_number, wakes };
    let sealed = key.seal_push(&Push::Wakes(list), &mut rand::rng());
    let (counter, report, cause) = match gateway.services.send_push(&endpoint, &sealed).await {
        Outcome::Delivered => (&metrics.delivered_pushes, Report::Finished, None),
        Outcome::Deferred { cause, min_delay } => {
            (&metrics.retried_pushes, Report::Deferred { min_delay }, Some(cause))
        }
        Outcome::Refused { cause } => (&metrics.failed_pushes, Report::Finished, Some(cause)),
        Outcome::Gone => {
            gateway.writer.run_job(move |table| table.forget_endpoint(device_index, &endpoint, time)).await;
            (&metrics.gone_endpoints, Report::Finished, None)
        }
    };
    gateway.wakes.report_delivery(device_index, report);
    counter.inc();
    if let Some(cause) = cause.filter(|_| warnings.lock().try_take(Duration::from_millis(time.0), 1.0)) {
        tracing::warn!(%cause, "a push has failed");
    }
}
