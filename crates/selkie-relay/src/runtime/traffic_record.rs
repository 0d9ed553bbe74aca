//! Carries what is left of the monthly traffic over a restart or crash.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::Timestamp;
use selkie_storage::{SegmentId, Storage};
use tracing::warn;

use super::send_limiter::{SendLimiter, TrafficRecord};

/// Its one record is the time in milliseconds and the used bytes of the burst, each as a u64le.
const SEGMENT: SegmentId = SegmentId { kind: "traffic-v1", number: 0 };
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The record runs ahead of the use by at most this part of the burst, which is what a crash costs.
const RECORD_STEP_SHARE: f64 = 1.0 / 256.0;

/// Charges `limiter` with the recorded traffic. If it has a monthly limit, its writes then wait for [`record_traffic`].
pub(super) fn restore_traffic(limiter: &SendLimiter, storage: &Storage, wall_time: Timestamp) {
    let Some((rate, _)) = limiter.get_traffic() else { return };
    limiter.set_recorded_bytes(0);
    if storage.get_length(SEGMENT) == 0 {
        return limiter.restore_record(TrafficRecord::default(), wall_time);
    }
    let records = storage.scan_intact(SEGMENT).unwrap_or_default();
    match records.first().map(|(_, record)| record.as_chunks().0) {
        Some(&[time_ms, used_bytes]) => {
            let (time, used_bytes) = (Timestamp(u64::from_le_bytes(time_ms)), u64::from_le_bytes(used_bytes) as f64);
            limiter.restore_record(TrafficRecord { time, used_bytes: used_bytes.min(rate.burst) }, wall_time);
        }
        _ => {
            warn!("the record of the monthly traffic is damaged, so all of its burst counts as sent");
            limiter.restore_record(TrafficRecord::default(), wall_time);
            limiter.charge_traffic(rate.burst);
        }
    }
}

/// Keeps the record ahead of the use, if there is a limit. While the disk refuses it, the relay sends without it.
pub(super) async fn record_traffic(limiter: Arc<SendLimiter>, storage: Storage) {
    let Some((rate, _)) = limiter.get_traffic() else { return };
    let (step_bytes, mut has_failed) = ((RECORD_STEP_SHARE * rate.burst) as u64, false);
    loop {
        let sent_bytes = limiter.get_sent_bytes();
        match write_record(&limiter, &storage, step_bytes).await {
            Ok(()) => {
                has_failed = false;
                limiter.set_recorded_bytes(sent_bytes + step_bytes);
                tokio::select! {
                    () = limiter.wait_for_sent_bytes(sent_bytes + step_bytes / 2) => {}
                    () = limiter.clock_corrected.notified() => {}
                }
            }
            Err(error) => {
                if !std::mem::replace(&mut has_failed, true) {
                    warn!(%error, "cannot record the monthly traffic; retrying");
                }
                limiter.set_recorded_bytes(u64::MAX);
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

/// Records the exact use, once [`record_traffic`] and all connections have ended.
pub(super) async fn record_final_traffic(limiter: &SendLimiter, storage: &Storage) {
    if let Err(error) = write_record(limiter, storage, 0).await {
        warn!(%error, "cannot record the monthly traffic at shutdown");
    }
}

/// Records the used bytes plus `extra_bytes`, if there is a limit.
async fn write_record(limiter: &SendLimiter, storage: &Storage, extra_bytes: u64) -> io::Result<()> {
    let Some(TrafficRecord { time, used_bytes }) = limiter.create_record() else { return Ok(()) };
    let numbers = [time.0, used_bytes as u64 + extra_bytes].map(u64::to_le_bytes);
    let storage = storage.clone();
    let result = tokio::task::spawn_blocking(move || storage.replace(SEGMENT, [numbers.as_flattened()])).await?;
    result.map(drop).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use selkie_storage::MemoryDisk;
    use tokio::io::{AsyncWriteExt, sink};

    use super::*;
    use crate::runtime::send_limiter::tests::{create_limiter, flood_stream};
    use crate::runtime::{Environment, SystemEnvironment};

    /// Starts a relay with 20 Mbit/s and 1 GB a month, floods it for 20 s, crashes it, and returns what it has sent.
    async fn run_until_crash(storage: &Storage, wall_time: Timestamp) -> usize {
        let limiter = create_limiter(20, 1);
        restore_traffic(&limiter, storage, wall_time);
        tokio::select! {
            sent_bytes = flood_stream(&limiter, Duration::from_secs(20)) => sent_bytes,
            () = record_traffic(limiter.clone(), storage.clone()) => unreachable!(),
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

    #[tokio::test(start_paused = true)]
    async fn start_with_a_slow_clock_refills_no_traffic() {
        let (storage, now) = (Storage::new(Arc::new(MemoryDisk::new())).unwrap(), SystemEnvironment.get_wall_time());
        for (index, wall_time) in [now, now - Duration::from_hours(240), now].into_iter().enumerate() {
            let limiter = create_limiter(20, 1);
            restore_traffic(&limiter, &storage, wall_time);
            let (_, balance) = limiter.get_traffic().unwrap();
            assert!(index == 0 || balance == 0.0, "start {index} has a balance of {balance}");
            limiter.charge_traffic(balance);
            record_final_traffic(&limiter, &storage).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn network_time_takes_back_what_a_fast_clock_has_refilled() {
        let (storage, now) = (Storage::new(Arc::new(MemoryDisk::new())).unwrap(), SystemEnvironment.get_wall_time());
        let (day, limiter) = (Duration::from_hours(24), create_limiter(20, 1));
        restore_traffic(&limiter, &storage, now);
        let (rate, balance) = limiter.get_traffic().unwrap();
        limiter.charge_traffic(balance);
        record_final_traffic(&limiter, &storage).await;
        for (wall_time, day_count) in [(now + 10 * day, 1), (now + 2 * day, 2)] {
            let limiter = create_limiter(20, 1);
            restore_traffic(&limiter, &storage, wall_time);
            limiter.confirm_time(now + day_count * day);
            let expected = rate.per_second * (day_count * day).as_secs_f64();
            assert!((limiter.get_traffic().unwrap().1 - expected).abs() < 2.0, "day_count = {day_count}");
            record_final_traffic(&limiter, &storage).await;
        }
    }

    /// Starts a relay with 5,000 Mbit/s and 20 GB a month, and sends `byte_count` bytes. Returns the use that it started with.
    async fn run_fast_relay(storage: &Storage, byte_count: usize, is_crash: bool) -> f64 {
        let (limiter, wall_time) = (create_limiter(5000, 20), Timestamp(0));
        restore_traffic(&limiter, storage, wall_time);
        let (rate, balance) = limiter.get_traffic().unwrap();
        let (mut stream, bytes) = (limiter.wrap_stream(sink()), vec![0; byte_count]);
        tokio::select! {
            result = stream.write_all(&bytes) => result.unwrap(),
            () = record_traffic(limiter.clone(), storage.clone()) => unreachable!(),
        }
        if !is_crash {
            record_final_traffic(&limiter, storage).await;
        }
        rate.burst - balance
    }

    #[tokio::test(start_paused = true)]
    async fn restart_costs_no_traffic_and_a_crash_at_most_one_step_whatever_the_bandwidth() {
        let storage = Storage::new(Arc::new(MemoryDisk::new())).unwrap();
        for _ in 0..3 {
            run_fast_relay(&storage, 60_000, false).await;
        }
        let used_bytes = run_fast_relay(&storage, 100_000_000, true).await;
        assert!((180_000.0..190_000.0).contains(&used_bytes), "{used_bytes}");
        // Headers add 5.4%, and one step is 9.8 MB.
        let used_bytes = run_fast_relay(&storage, 0, false).await;
        assert!((105_000_000.0..116_000_000.0).contains(&used_bytes), "{used_bytes}");
    }

    #[tokio::test(start_paused = true)]
    async fn relay_sends_while_its_disk_refuses_the_record() {
        let storage = Storage::new(Arc::new(MemoryDisk::new())).unwrap().with_budget(0);
        tokio::time::timeout(Duration::from_secs(1), run_fast_relay(&storage, 30_000_000, true)).await.unwrap();
        assert_eq!(storage.get_length(SEGMENT), 0);
    }
}
