//! Spreads a store's disk over the retention, so that it never fills and then refuses everything for days.
//!
//! Stored bytes fill a leaky bucket, which drains at the rate that the disk sustains for ever. Its level is the store's
//! *disk pressure*, which heartbeats carry. The larger a size class, the lower the pressure at which it is refused, so
//! it gets only the rate that smaller classes leave. Before any text is refused for its size, the busiest channels are
//! slowed down.
//!
//! One store's pressure alone refuses nothing, because it may lie, and no other store shares all its groups. So each seat
//! also has a bucket, with an equal share of the rate. By those, the other members confirm a flood of one store's groups.
//!
//! The coordinator decides, before the vote: a certified message is delivered, and copied to all stores of its group,
//! whichever of them refuse it.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::{EPOCH_DURATION, Epoch, GroupId, Rejection, Timestamp, wire};
use selkie_storage::{Location, Storage, StorageError};

use crate::Lane;
use crate::common::context::Context;
use crate::common::entry::Entry;
use crate::network::disk_pressure::{
    MAX_PRESSURE, PRESSURE_LIMITS, find_limited_class, get_class_index, is_text, reject_class,
};
use crate::roles::store::{Completion, log};

/// A store itself refuses this far above a limit, which only a coordinator that ignores heartbeats reaches.
const PRESSURE_TOLERANCE: u32 = 50_000;

/// The shares of the disk that the drain rate fills in one retention, and that the bucket holds. The remaining eighth
/// is for the relay's other roles and for repair.
const SUSTAINED_SHARE: f64 = 0.7;
const BURST_SHARE: f64 = 0.175;
/// An epoch's files exist for this much longer than the retention.
const EXPIRY_DELAY: Duration = Duration::from_secs(3 * EPOCH_DURATION.as_secs());
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(10);

/// One store's leaky buckets.
pub(crate) struct Capacity {
    retention: Duration,
    budget_bytes: u64,
    /// The budget, or less if the file system is smaller.
    pub capacity_bytes: u64,
    level_bytes: f64,
    /// The level that the store would have if all its seats were as busy as this one. Empty buckets are left out.
    seat_levels: BTreeMap<GroupId, f64>,
    /// The start of the newest stored epoch. The bucket is drained from then once the clock is checked.
    last_log_time: Option<Timestamp>,
    drain_time: Duration,
    measurement_time: Duration,
}

impl Capacity {
    /// Restores the level from the lengths of the stored logs.
    pub fn load(context: &Context, storage: &Storage) -> Result<Self, StorageError> {
        let mut capacity = Self {
            retention: context.network.parameters().retention(),
            budget_bytes: storage.get_budget_bytes(),
            capacity_bytes: storage.measure_capacity()?,
            level_bytes: 0.0,
            seat_levels: BTreeMap::new(),
            last_log_time: None,
            drain_time: context.uptime,
            measurement_time: context.uptime + MEASUREMENT_INTERVAL,
        };
        for epoch in storage.list(log::LOG_KIND)?.into_iter().map(Epoch) {
            if let Some(time) = capacity.last_log_time.replace(epoch.start_time()) {
                capacity.drain_bucket(epoch.start_time().duration_since(time));
            }
            capacity.level_bytes += storage.get_length(log::get_log_segment(epoch)) as f64;
        }
        Ok(capacity)
    }

    /// Counts a log record of `record_bytes` and its index entry, in one of the store's `seat_count` groups.
    ///
    /// Larger messages than texts count twice. That protects a store with up to twice the seats of its groups' other members.
    pub fn record_write(&mut self, group_id: GroupId, seat_count: usize, ciphertext_bytes: usize, record_bytes: usize) {
        let weight = if is_text(get_class_index(ciphertext_bytes)) { 1.0 } else { 2.0 };
        let bytes = weight * Location(0).skip_record(record_bytes + Entry::BYTES).0 as f64;
        self.level_bytes += bytes;
        *self.seat_levels.entry(group_id).or_default() += bytes * seat_count as f64;
    }

    pub fn get_pressure(&self) -> u32 {
        self.compute_pressure(self.level_bytes)
    }

    /// Returns `Heartbeat.seat_pressures`.
    pub fn list_seat_pressures(&self) -> Vec<wire::SeatPressure> {
        let seats = self.seat_levels.iter().filter(|&(_, &level_bytes)| level_bytes > self.level_bytes);
        let seats =
            seats.map(|(id, &level)| wire::SeatPressure { group_id: id.0, pressure: self.compute_pressure(level) });
        seats.filter(|seat| find_limited_class(seat.pressure).is_some()).collect()
    }

    fn compute_pressure(&self, level_bytes: f64) -> u32 {
        ((level_bytes / self.get_burst_bytes() * f64::from(MAX_PRESSURE)) as u32).min(MAX_PRESSURE)
    }

    /// Returns by how much the file system falls short of the budget.
    pub fn get_shortfall_mb(&self) -> u64 {
        (self.budget_bytes - self.capacity_bytes).div_ceil(1_000_000)
    }

    /// Refuses a write that its coordinator should have stopped.
    pub fn check_write(&self, ciphertext_bytes: usize) -> Result<(), Rejection> {
        let class_index = get_class_index(ciphertext_bytes);
        let has_room = self.get_pressure() < PRESSURE_LIMITS[class_index] + PRESSURE_TOLERANCE;
        if has_room { Ok(()) } else { Err(reject_class(class_index)) }
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        let previous_time = std::mem::replace(&mut self.drain_time, context.uptime);
        let log_time = self.last_log_time.take_if(|_| context.is_clock_checked);
        self.drain_bucket(log_time.map_or(context.uptime - previous_time, |time| context.now.duration_since(time)));
        if context.is_due(self.measurement_time) {
            self.measurement_time = context.uptime + MEASUREMENT_INTERVAL;
            context.spawn(Lane::Archive, |services| Completion::CapacityMeasured(services.storage.measure_capacity()));
        }
    }

    fn drain_bucket(&mut self, duration: Duration) {
        let drained_bytes = compute_sustained_rate(self.capacity_bytes, self.retention) * duration.as_secs_f64();
        let burst_bytes = self.get_burst_bytes();
        self.level_bytes = (self.level_bytes - drained_bytes).clamp(0.0, burst_bytes);
        self.seat_levels.retain(|_, level_bytes| {
            *level_bytes = (*level_bytes - drained_bytes).min(burst_bytes);
            *level_bytes > 0.0
        });
    }

    fn get_burst_bytes(&self) -> f64 {
        self.capacity_bytes as f64 * BURST_SHARE
    }
}

/// Returns the bytes of messages per second that a disk of `capacity_bytes` stores for ever, if each stays for
/// `retention`.
pub fn compute_sustained_rate(capacity_bytes: u64, retention: Duration) -> f64 {
    capacity_bytes as f64 * SUSTAINED_SHARE / (retention + EXPIRY_DELAY).as_secs_f64()
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;
    use selkie_protocol::{Parameters, SIZE_CLASSES, STORE_GROUP_SIZE};

    use super::*;
    use crate::config::DEFAULT_DISK_BUDGET_MB;
    use crate::network::disk_pressure::GroupPressure;

    const BUDGET_BYTES: u64 = DEFAULT_DISK_BUDGET_MB.get() as u64 * 1_000_000;
    const STEP: Duration = Duration::from_secs(60);
    const STEPS_PER_DAY: usize = 1440;
    /// A section of a ring of 400, long enough to hold groups that do not overlap.
    const STORE_COUNT: usize = 14;
    /// One group's share of 20,000 messages/s of 1,355 bytes, per step.
    const PEAK_BYTES: f64 = 20_000.0 / 400.0 * 1355.0 * 60.0;
    /// What 1,000 members send per step at their full quota of 64 KiB messages.
    const FLOOD_BYTES: f64 = 1000.0 * 20.0 * 66_600.0;

    /// The position of a group, the index of a size class, and the bytes that one decision admits or refuses.
    type Offer = (usize, usize, f64);

    fn run_ring(list_offers: impl Fn(usize) -> Vec<Offer>) -> Vec<[(u32, u32); SIZE_CLASSES.len()]> {
        let list_members = |first| Vec::from_iter((first..first + STORE_GROUP_SIZE).map(|index| index % STORE_COUNT));
        run_stores(&Vec::from_iter((0..STORE_COUNT).map(list_members)), list_offers)
    }

    /// Runs 16 days with heartbeats that are up to a step old, checks that no disk fills, and returns the numbers of
    /// admitted and refused offers by step and class.
    fn run_stores(
        groups: &[Vec<usize>],
        list_offers: impl Fn(usize) -> Vec<Offer>,
    ) -> Vec<[(u32, u32); SIZE_CLASSES.len()]> {
        let store_count = groups.iter().flatten().max().unwrap() + 1;
        let mut stores = Vec::from_iter((0..store_count).map(|_| Capacity {
            retention: Parameters::default().retention(),
            budget_bytes: BUDGET_BYTES,
            capacity_bytes: BUDGET_BYTES,
            level_bytes: 0.0,
            seat_levels: BTreeMap::new(),
            last_log_time: None,
            drain_time: Duration::ZERO,
            measurement_time: Duration::ZERO,
        }));
        let (mut rng, mut totals) = (SmallRng::seed_from_u64(1), vec![vec![0.0; store_count]]);
        let run_step = |step: usize| {
            let heartbeats = Vec::from_iter(stores.iter().map(|store| wire::Heartbeat {
                seat_pressures: store.list_seat_pressures(),
                ..make_heartbeat(store.get_pressure())
            }));
            let (mut counts, mut total) = ([(0, 0); SIZE_CLASSES.len()], totals[step].clone());
            for (position, class_index, bytes) in list_offers(step) {
                let group = groups[position % groups.len()].iter().copied();
                let group_id = GroupId((position % groups.len()) as u32);
                if GroupPressure::new(group_id, group.clone().map(|index| &heartbeats[index]))
                    .has_room(class_index, &mut rng)
                {
                    for index in group {
                        total[index] += bytes;
                        stores[index].record_write(
                            group_id,
                            STORE_GROUP_SIZE,
                            SIZE_CLASSES[class_index],
                            bytes as usize,
                        );
                    }
                    counts[class_index].0 += 1;
                } else {
                    counts[class_index].1 += 1;
                }
            }
            for (index, store) in stores.iter_mut().enumerate() {
                store.drain_bucket(STEP);
                let used_bytes = total[index] - totals[step.saturating_sub(7 * STEPS_PER_DAY + 2)][index];
                assert!(used_bytes < 0.9 * BUDGET_BYTES as f64, "store {index} holds {used_bytes} at step {step}");
            }
            totals.push(total);
            counts
        };
        (0..16 * STEPS_PER_DAY).map(run_step).collect()
    }

    fn make_heartbeat(disk_pressure: u32) -> wire::Heartbeat {
        wire::Heartbeat { is_storing: true, disk_pressure, ..Default::default() }
    }

    /// The most uneven day that averages a third of the peak: 8 hours at the peak, and then nothing. As in the peak
    /// workload, an eighth of the bytes are not texts.
    fn list_daily_offers(step: usize) -> Vec<Offer> {
        let class_index = if step.is_multiple_of(8) { 2 + step % 3 } else { step % 2 };
        let positions = (0..STORE_COUNT).filter(|_| step % STEPS_PER_DAY < STEPS_PER_DAY / 3);
        positions.map(|position| (position, class_index, PEAK_BYTES)).collect()
    }

    #[test]
    fn default_budget_holds_weeks_at_a_third_of_the_peak_without_a_refusal() {
        let steps = run_ring(list_daily_offers);
        assert!(steps.iter().flatten().all(|&(_, refused_count)| refused_count == 0));
    }

    #[test]
    fn thousand_members_who_send_64_kib_get_no_text_refused() {
        for positions in [vec![0], vec![0, 6], vec![0, 3, 6], (0..STORE_COUNT).collect()] {
            let steps = run_ring(|step| {
                let flood = positions.iter().cycle().take(28).map(|&position| (position, 4, FLOOD_BYTES / 28.0));
                flood.chain(list_daily_offers(step)).collect()
            });
            assert!(steps.iter().all(|counts| counts[0].1 + counts[1].1 == 0), "positions {positions:?}");
            assert!(steps.chunks(STEPS_PER_DAY).all(|day| day.iter().any(|counts| counts[4].0 > 0)));
        }
    }

    #[test]
    fn flood_of_the_groups_of_one_store_does_not_fill_its_disk() {
        // The first store is in every group, and each other store in one.
        let list_members = |group: usize| Vec::from_iter([0].into_iter().chain(1 + 6 * group..7 + 6 * group));
        let groups = Vec::from_iter((0..7).map(list_members));
        let steps = run_stores(&groups, |_| (0..28).map(|index| (index % 7, 4, FLOOD_BYTES / 28.0)).collect());
        assert!(steps.chunks(STEPS_PER_DAY).all(|day| day.iter().any(|counts| counts[4].0 > 0)));
    }

    #[test]
    fn texts_beyond_the_capacity_are_accepted_at_a_steady_rate() {
        let steps = run_ring(|_| (0..5 * STORE_COUNT).map(|position| (position, 0, PEAK_BYTES / 5.0)).collect());
        for hour in steps[STEPS_PER_DAY * 2..].chunks(60) {
            let accepted_share = f64::from(hour.iter().map(|counts| counts[0].0).sum::<u32>()) / (60.0 * 70.0);
            assert!((0.35..0.43).contains(&accepted_share), "{accepted_share}");
        }
    }

    #[test]
    #[should_panic(expected = "known issue: the flood's texts crowd out others")]
    fn known_issue_texts_that_are_spread_over_many_tags_get_no_other_text_refused() {
        // In each step and group, one offer is the others' tenth of the peak, which the disks sustain, and one the flood.
        let list_offers = |position| [(position, 0, PEAK_BYTES / 10.0), (position, 0, PEAK_BYTES)];
        let steps = run_ring(|_| (0..STORE_COUNT).flat_map(list_offers).collect());
        let is_flood_refused_alone = steps.iter().all(|counts| counts[0].0 >= STORE_COUNT as u32);
        assert!(is_flood_refused_alone, "known issue: the flood's texts crowd out others");
    }

    #[test]
    fn one_full_store_refuses_nothing_and_three_refuse_no_text() {
        for (full_count, admitted_class_count) in [(0, 5), (1, 5), (2, 2), (3, 2), (4, 0)] {
            let heartbeats =
                [0, 1, 2, 3, 4, 5, 6].map(|index| make_heartbeat(u32::MAX * u32::from(index < full_count)));
            for class_index in 0..SIZE_CLASSES.len() {
                let is_admitted = GroupPressure::new(GroupId(0), heartbeats.iter())
                    .has_room(class_index, &mut SmallRng::seed_from_u64(1));
                assert_eq!(is_admitted, class_index < admitted_class_count, "{full_count} full, class {class_index}");
            }
        }
    }

    #[test]
    fn rate_of_a_channel_is_limited_only_above_a_pressure_of_0_75() {
        let compute_share = |for_texts| GroupPressure { for_large_messages: for_texts, for_texts }.compute_rate_share();
        assert_eq!(compute_share(600_000), 1.0);
        assert_eq!(compute_share(750_000), 1.0);
        assert!(compute_share(760_000) < 1.0);
    }
}
