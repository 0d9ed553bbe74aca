//! Carries what is left of the monthly traffic over a restart or crash.

use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{Rate, Timestamp};
use selkie_storage::{SegmentId, Storage};
use tracing::warn;

use super::Environment;
use super::send_limiter::SendLimiter;

/// Its one record is the wall time in milliseconds and the used bytes of the burst, each as a u64le.
const SEGMENT: SegmentId = SegmentId { kind: "traffic-v1", number: 0 };
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The record is rewritten whenever this part of the burst has been sent.
const RECORD_STEP_SHARE: f64 = 1.0 / 256.0;

/// Charges `limiter` with the recorded traffic, and with the most that can have followed it at `bandwidth`.
pub(super) fn restore_traffic(limiter: &SendLimiter, storage: &Storage, bandwidth: Rate, wall_time: Timestamp) {
    let Some((rate, _)) = limiter.get_traffic().filter(|_| storage.get_length(SEGMENT) > 0) else { return };
    let records = storage.scan_intact(SEGMENT).unwrap_or_default();
    let used_bytes = match records.first().map(|(_, record)| record.as_chunks().0) {
        Some(&[time_ms, used_bytes]) => {
            let elapsed = wall_time.duration_since(Timestamp(u64::from_le_bytes(time_ms)));
            (u64::from_le_bytes(used_bytes) as f64 - rate.per_second * elapsed.as_secs_f64()).max(0.0)
        }
        _ => {
            warn!("the record of the monthly traffic is damaged, so all of its burst counts as sent");
            rate.burst
        }
    };
    let unrecorded_bytes = RECORD_STEP_SHARE * rate.burst + bandwidth.burst + bandwidth.per_second;
    limiter.charge_traffic((used_bytes + unrecorded_bytes).min(rate.burst));
}

/// Keeps the record up to date, if there is a limit.
pub(super) async fn record_traffic(limiter: Arc<SendLimiter>, storage: Storage, environment: Arc<dyn Environment>) {
    let (mut due_bytes, mut has_failed) = (0, false);
    while let Some((rate, balance)) = limiter.get_traffic() {
        let sent_bytes = limiter.get_sent_bytes();
        if sent_bytes >= due_bytes {
            let numbers = [environment.get_wall_time().0, (rate.burst - balance) as u64].map(u64::to_le_bytes);
            let storage = storage.clone();
            let result = tokio::task::spawn_blocking(move || storage.replace(SEGMENT, [numbers.as_flattened()])).await;
            match result {
                Ok(Err(error)) if !std::mem::replace(&mut has_failed, true) => {
                    warn!(%error, "cannot record the monthly traffic; retrying")
                }
                Ok(Ok(_)) => (due_bytes, has_failed) = (sent_bytes + (RECORD_STEP_SHARE * rate.burst) as u64, false),
                _ => {}
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use selkie_storage::MemoryDisk;

    use super::*;
    use crate::runtime::SystemEnvironment;
    use crate::runtime::send_limiter::create_link_rate;
    use crate::runtime::send_limiter::tests::{create_limiter, flood_stream};

    /// Starts a relay with 20 Mbit/s and 1 GB a month, floods it for 20 s, crashes it, and returns what it has sent.
    async fn run_until_crash(storage: &Storage, wall_time: Timestamp) -> usize {
        let limiter = create_limiter(20, 1);
        restore_traffic(&limiter, storage, create_link_rate(20.0), wall_time);
        tokio::select! {
            sent_bytes = flood_stream(&limiter, Duration::from_secs(20)) => sent_bytes,
            () = record_traffic(limiter.clone(), storage.clone(), Arc::new(SystemEnvironment)) => unreachable!(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn crashes_add_no_traffic_and_days_without_traffic_do() {
        let (storage, now) = (Storage::new(Arc::new(MemoryDisk::new())).unwrap(), SystemEnvironment.get_wall_time());
        let mut total_bytes = 0;
        for _ in 0..8 {
            total_bytes += run_until_crash(&storage, now).await;
        }
        assert!((105_000_000..125_000_000).contains(&total_bytes), "{total_bytes}");
        let later_bytes = run_until_crash(&storage, now + Duration::from_secs(86_400)).await;
        assert!((20_000_000..28_300_000).contains(&later_bytes), "{later_bytes}");
    }
}
