//! Spreads the disk that messages leave over the shards' retention, so that shards never cost a text its room.
//!
//! Shards fill a leaky bucket, whose level is their *pressure*. The larger a part, the lower the pressure at which it is
//! refused. The level follows from the lengths of the files, so a restart does not empty the bucket.

use std::time::Duration;

use selkie_protocol::{EPOCH_DURATION, Epoch, MAX_PART_BYTES, PartLayout, Rejection, RejectionCode, Timestamp};
use selkie_storage::{Storage, StorageError};

/// Shards and all other files together stay below this share of the disk. However fast messages then grow, shards expire in
/// time for the total to stay under 15/16, at which the store would refuse them.
const MAX_TOTAL_SHARE: f64 = 0.6;
/// Messages take at most 7/8 of the disk, and the store stops at 15/16, so shards within this share never displace them.
const UNCONTESTED_SHARE: f64 = 1.0 / 16.0;
/// The share of the spare bytes that the bucket holds. Its drain rate fills the rest in one retention.
const BURST_SHARE: f64 = 0.2;
/// The largest part is refused from this pressure on, and the smallest almost from 1.
const LARGEST_PART_LIMIT: f64 = 0.5;
/// A record's header, name and path, and its entry in the index.
const OVERHEAD_BYTES: u64 = 256;

/// The default has no room.
#[derive(Default)]
pub(super) struct Quota {
    spare_bytes: f64,
    level_bytes: f64,
    pub stored_bytes: u64,
    /// Limits rebuilt shards while the store lacks messages, which `spare_bytes` cannot count yet.
    backlog_limit_bytes: Option<f64>,
}

impl Quota {
    /// `lengths` has the bytes that each epoch's uploads take, oldest first. `rebuilt_bytes` do not raise the level.
    pub fn measure(
        storage: &Storage,
        now: Timestamp,
        retention: Duration,
        lengths: &[(Epoch, u64)],
        rebuilt_bytes: u64,
        has_message_backlog: bool,
    ) -> Result<Self, StorageError> {
        let capacity_bytes = storage.measure_capacity()?;
        Ok(Self {
            backlog_limit_bytes: has_message_backlog.then_some(UNCONTESTED_SHARE * capacity_bytes as f64),
            ..Self::compute(capacity_bytes, storage.get_used_bytes(), now, retention, lengths, rebuilt_bytes)
        })
    }

    fn compute(
        capacity_bytes: u64,
        used_bytes: u64,
        now: Timestamp,
        retention: Duration,
        lengths: &[(Epoch, u64)],
        rebuilt_bytes: u64,
    ) -> Self {
        let stored_bytes = rebuilt_bytes + lengths.iter().map(|(_, length)| length).sum::<u64>();
        let other_bytes = used_bytes.saturating_sub(stored_bytes) as f64;
        let spare_bytes = (MAX_TOTAL_SHARE * capacity_bytes as f64 - other_bytes).max(0.0);
        let drain_rate = (1.0 - BURST_SHARE) * spare_bytes / (retention + 2 * EPOCH_DURATION).as_secs_f64();
        let end_times = lengths.iter().skip(1).map(|(epoch, _)| epoch.start_time()).chain([now]);
        let level_bytes = lengths.iter().zip(end_times).fold(0.0, |level, ((epoch, length), end_time)| {
            (level + *length as f64 - drain_rate * end_time.duration_since(epoch.start_time()).as_secs_f64()).max(0.0)
        });
        Self { spare_bytes, level_bytes, stored_bytes, backlog_limit_bytes: None }
    }

    /// From 0 to 1.
    pub fn get_pressure(&self) -> f64 {
        let is_full = self.stored_bytes as f64 >= self.spare_bytes;
        if is_full { 1.0 } else { (self.level_bytes / (BURST_SHARE * self.spare_bytes)).min(1.0) }
    }

    /// Whether a rebuilt shard of any layout fits. It is no new traffic, so only the total limits it, and not the pressure.
    pub fn has_room_for_rebuild(&self) -> bool {
        self.has_room_within(self.spare_bytes)
    }

    /// Whether a rebuilt shard has to wait for the repair of the messages.
    pub fn is_rebuild_deferred(&self) -> bool {
        self.backlog_limit_bytes.is_some_and(|limit_bytes| !self.has_room_within(limit_bytes))
    }

    pub fn can_store_rebuilt_shard(&self) -> bool {
        self.has_room_for_rebuild() && !self.is_rebuild_deferred()
    }

    fn has_room_within(&self, limit_bytes: f64) -> bool {
        (self.stored_bytes + MAX_PART_BYTES as u64 + OVERHEAD_BYTES) as f64 <= limit_bytes
    }

    pub fn charge_rebuilt_shard(&mut self, layout: PartLayout) {
        self.stored_bytes += layout.shard_bytes() as u64 + OVERHEAD_BYTES;
    }

    /// Charges one shard of a part with `layout`, or refuses it.
    pub fn take_room(&mut self, layout: PartLayout) -> Result<(), Rejection> {
        let byte_count = layout.shard_bytes() as u64 + OVERHEAD_BYTES;
        let (level_bytes, stored_bytes) = (self.level_bytes + byte_count as f64, self.stored_bytes + byte_count);
        let next = Self { level_bytes, stored_bytes, ..*self };
        let limit = 1.0 - (1.0 - LARGEST_PART_LIMIT) * layout.part_bytes() as f64 / MAX_PART_BYTES as f64;
        if next.get_pressure() > limit {
            let detail = format!("the store has no room for a shard of a part of {} bytes", layout.part_bytes());
            return Err(Rejection::new(RejectionCode::StorageFull, detail));
        }
        *self = next;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use selkie_protocol::PART_UNIT_BYTES;

    use super::*;

    const CAPACITY_BYTES: u64 = 500_000_000;
    /// A step is an hour, and its shards count as those of its first epoch.
    const RETENTION_STEPS: u64 = 72;

    /// Offers more shards than fit for 20 days. From `surge_step` on, the messages take their burst and then their whole
    /// sustained rate. Returns the largest used share of the disk, and the accepted counts of small and of large parts.
    fn run_flood(message_share: f64, surge_step: u64) -> (f64, [u64; 2]) {
        let (mut lengths, mut max_share, mut counts) = (VecDeque::new(), 0.0f64, [0; 2]);
        let layouts = [PART_UNIT_BYTES, MAX_PART_BYTES].map(|part_bytes| PartLayout::new(10, part_bytes).unwrap());
        for step in 0..20 * 24 {
            let (epoch, retention) = (Epoch(step * 60), Duration::from_secs(RETENTION_STEPS * 3600));
            lengths.retain(|&(other, _): &(Epoch, u64)| other.0 + RETENTION_STEPS * 60 > epoch.0);
            let growth = u64::checked_sub(step, surge_step).map_or(0.0, |hours| 0.175 + hours as f64 * 0.7 / 168.0);
            let message_bytes = ((message_share + growth).min(0.875) * CAPACITY_BYTES as f64) as u64;
            let used_bytes = message_bytes + lengths.iter().map(|(_, length)| length).sum::<u64>();
            let mut quota =
                Quota::compute(CAPACITY_BYTES, used_bytes, epoch.start_time(), retention, lengths.make_contiguous(), 0);
            let previous_bytes = quota.stored_bytes;
            for index in (0..200).map(|index| index % 2) {
                counts[index] += u64::from(quota.take_room(layouts[index]).is_ok());
            }
            lengths.push_back((epoch, quota.stored_bytes - previous_bytes));
            max_share = max_share.max((message_bytes + quota.stored_bytes) as f64 / CAPACITY_BYTES as f64);
        }
        (max_share, counts)
    }

    #[test]
    fn flood_of_shards_leaves_room_for_any_growth_of_the_messages() {
        for (message_share, surge_step) in
            (0..8).flat_map(|tenths| [1, 80, 200].map(|step| (f64::from(tenths) / 10.0, step)))
        {
            let (max_share, _) = run_flood(message_share, surge_step);
            assert!(
                max_share < 15.0 / 16.0,
                "{max_share} from a message_share of {message_share}, surge_step {surge_step}"
            );
        }
    }

    #[test]
    fn flood_gets_the_spare_disk_and_loses_its_large_parts_first() {
        let (max_share, [small_count, large_count]) = run_flood(0.2, u64::MAX);
        assert!((0.5..=0.6).contains(&max_share), "{max_share}");
        assert!(small_count == 48_000 && (5000..24_000).contains(&large_count), "{small_count}, {large_count}");
        assert_eq!(run_flood(0.6, u64::MAX).1, [0, 0]);
    }
}
